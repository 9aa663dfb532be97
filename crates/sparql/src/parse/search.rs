//! [Jena's `text:query`](https://jena.apache.org/documentation/query/text-query.html), translated to plain algebra.
//!
//! ```sparql
//! (?s ?score ?literal) text:query (rdfs:label "words" 10)
//! # is
//! { SELECT ?s ?score ?literal { ?s rdfs:label ?literal FILTER(hasWords(?literal, "words")) BIND(score(?literal, "words") AS ?score) }
//!   ORDER BY DESC(?score) LIMIT 10 }
//! ```
//!
//! With phrases, alternatives or other spellings of a name, there is one such pattern for each [set of words](Names), in a `UNION`.
//! So a search reads graphs, snapshots and rights as any triple pattern does, and an update that searches conflicts like one. That
//! an index can find the literals is a matter for the planner.

use hexad_model::Result;
use hexad_text::Names;
use oxrdf::vocab::{rdf, xsd};
use oxrdf::{Literal, NamedNode, Variable};
use spargebra::algebra::{Expression, Function, GraphPattern, OrderExpression};
use spargebra::term::{GroundTerm, NamedNodePattern, TermPattern, TriplePattern};

use super::Parser;
use super::limits::NODE_BYTES;
use super::token::Kind;
use super::triples::{Triples, Usage};
use crate::expr::{BEST_SCORE, FIRST_FIT, HAS_WORDS, WORDS_SCORE};

pub(super) const TEXT_QUERY: &str = "http://jena.apache.org/text#query";
/// The most operators that a search becomes, each with a few variables.
const OPERATORS: usize = 6;
/// One for the filter, and two each for the score and the order of the query around it.
const COPIES_OF_WORDS: usize = 5;

/// As in `"lang:none"`.
const NO_LANGUAGE: &str = "none";

/// What follows `text:query`.
struct Arguments {
    predicates: Vec<NamedNode>,
    names: Names,
    /// The names as they were written.
    query: String,
    language: Option<String>,
    limit: Option<usize>,
}

/// What comes before it.
#[derive(Clone)]
struct Results {
    subject: TermPattern,
    score: Option<Variable>,
    literal: Option<Variable>,
}

impl Parser<'_, '_> {
    /// Whether the next verb is `text:query`, in a place where that searches.
    pub(super) fn is_at_search(&mut self, usage: Usage) -> Result<bool> {
        let token = self.tokens.peek()?;
        Ok(usage == Usage::Pattern
            && !self.is_in_service
            && token.is_iri()
            && token.text.trim_end_matches('>').ends_with("query")
            && self.iri_of(token)?.as_str() == TEXT_QUERY)
    }

    /// As [`Self::search`], after a collection. Its triples are those of `output` from `first` on.
    pub(super) fn search_after_list(&mut self, first: usize, output: &mut Triples) -> Result<()> {
        let items = output.triples.drain(first..).filter(|it| it.predicate == rdf::FIRST.into_owned().into());
        let items: Vec<TermPattern> = items.map(|triple| triple.object).collect();
        if items.iter().any(|item| matches!(item, TermPattern::BlankNode(_))) {
            let at = self.tokens.peek()?.at;
            return Err(self
                .tokens
                .error(at, "text:query is malformed: the list before it cannot hold blank nodes"));
        }
        self.search(items, output)
    }

    /// Reads `text:query` and its arguments. `results` are the subject, and perhaps the score and the literal.
    pub(super) fn search(&mut self, results: Vec<TermPattern>, output: &mut Triples) -> Result<()> {
        let (at, spent_bytes) = (self.tokens.next()?.at, self.limits.spent_bytes);
        let items = self.search_items()?;
        if self.tokens.peek()?.is(",") {
            return Err(self
                .tokens
                .error(at, "text:query is malformed: each search needs a text:query of its own"));
        }
        let malformed =
            |parser: &Self, reason| parser.tokens.error(at, format!("text:query is malformed: {reason}"));
        let mut results = Results::of(results).map_err(|reason| malformed(self, reason))?;
        let item_bytes = self.limits.spent_bytes - spent_bytes + results.text_bytes();
        let variable =
            items.iter().find_map(|item| if let TermPattern::Variable(it) = item { Some(it) } else { None });
        let Some(variable) = variable else {
            let arguments =
                Arguments::of(items.clone(), &results).map_err(|reason| malformed(self, reason))?;
            let pattern = self.one_search(results, arguments, item_bytes)?;
            output.paths.push((output.triples.len(), pattern));
            return Ok(());
        };
        let names = listed_names(&output.earlier, variable).ok_or_else(|| {
            malformed(self, format!("its words are a constant, or a variable that an earlier VALUES of the same group gives only strings; {variable} is not"))
        })?;
        let score = results.score.get_or_insert_with(|| self.hidden_variable("score")).clone();
        let (scores, mut searches) = (self.level.scores.len(), Vec::new());
        for name in names {
            let given = |item: &TermPattern| {
                if *item == variable.clone().into() { name.clone().into() } else { item.clone() }
            };
            let arguments = Arguments::of(items.iter().map(given).collect(), &results);
            let arguments = arguments.map_err(|reason| malformed(self, format!("for {name}, {reason}")))?;
            let left =
                Box::new(self.one_search(results.clone(), arguments, item_bytes + name.value().len())?);
            let right = Box::new(GraphPattern::Values {
                variables: vec![variable.clone()],
                bindings: vec![vec![Some(name.clone().into())]],
            });
            searches.push(GraphPattern::Join { left, right });
        }
        self.level.scores.truncate(scores);
        self.level.scores.push(score.into());
        let pattern = match searches.is_empty() {
            true => GraphPattern::Values { variables: Vec::new(), bindings: Vec::new() },
            false => self.limits.balance(searches, |left, right| GraphPattern::Union { left, right })?,
        };
        output.paths.push((output.triples.len(), pattern));
        Ok(())
    }

    fn one_search(
        &mut self,
        results: Results,
        arguments: Arguments,
        item_bytes: usize,
    ) -> Result<GraphPattern> {
        let alternatives = arguments.names.words().len();
        self.limits.spend((COPIES_OF_WORDS + 2 * (alternatives - 1)) * item_bytes)?;
        self.limits.count_operators(2 * (alternatives - 1))?;
        self.subtree(|parser| {
            (0..OPERATORS).try_for_each(|_| parser.limits.stack_operator())?;
            parser.search_pattern(results, arguments)
        })
    }

    /// Reads groups with `UNION` between them. A row comes from one arm, so the arms' searches share their sort keys.
    pub(super) fn union(&mut self) -> Result<GraphPattern> {
        let mut keys: Vec<Vec<Expression>> = Vec::new();
        let arm = |parser: &mut Self| {
            let earlier = parser.level.scores.len();
            let group = parser.group()?;
            keys.resize(keys.len().max(parser.level.scores.len() - earlier), Vec::new());
            keys.iter_mut()
                .zip(parser.level.scores.drain(earlier..))
                .for_each(|(key, score)| key.push(score));
            Ok(group)
        };
        let pattern = self.chain("UNION", arm, |left, right| GraphPattern::Union { left, right })?;
        self.level.scores.extend(keys.into_iter().map(|mut scores| {
            scores.dedup();
            if scores.len() == 1 { scores.remove(0) } else { Expression::Coalesce(scores) }
        }));
        Ok(pattern)
    }

    fn search_items(&mut self) -> Result<Vec<TermPattern>> {
        if !self.tokens.take("(")? {
            return Ok(vec![self.search_item()?]);
        }
        let mut items = Vec::new();
        while !self.tokens.take(")")? {
            items.push(self.search_item()?);
        }
        Ok(items)
    }

    fn search_item(&mut self) -> Result<TermPattern> {
        self.limits.spend(NODE_BYTES)?;
        match self.tokens.next()? {
            token if token.kind == Kind::Variable => Ok(self.variable_of(token)?.into()),
            token if token.is_iri() => Ok(self.iri_of(token)?.into()),
            token => Ok(self.literal_of(token, "a predicate, words or a limit for text:query")?.into()),
        }
    }

    fn search_pattern(&mut self, results: Results, arguments: Arguments) -> Result<GraphPattern> {
        let Arguments { mut predicates, names, query, language, limit } = arguments;
        let literal = results.literal.unwrap_or_else(|| self.hidden_variable("literal"));
        let call = |name: &str, texts: &[&str]| {
            let texts = texts.iter().map(|&text| Literal::from(text).into());
            let arguments = [literal.clone().into()].into_iter().chain(texts).collect();
            Expression::FunctionCall(Function::Custom(NamedNode::new_unchecked(name)), arguments)
        };
        let mut conditions = Vec::new();
        let mut require = |test| conditions.push(test);
        if let Some(language) = language {
            let tag = Expression::FunctionCall(Function::Lang, vec![literal.clone().into()]);
            require(match language.eq_ignore_ascii_case(NO_LANGUAGE) {
                true => Expression::Equal(Box::new(tag), Box::new(Literal::from("").into())),
                false => {
                    Expression::FunctionCall(Function::LangMatches, vec![tag, Literal::from(language).into()])
                }
            });
        }
        let predicate: NamedNodePattern = if predicates.len() == 1 {
            predicates.remove(0).into()
        } else {
            let variable = self.hidden_variable("predicate");
            if !predicates.is_empty() {
                let listed = predicates.into_iter().map(Expression::from).collect();
                require(Expression::In(Box::new(variable.clone().into()), listed));
            }
            variable.into()
        };
        let triple =
            TriplePattern { subject: results.subject.clone(), predicate, object: literal.clone().into() };
        let only_spelling = names.plain().filter(|_| names.words().len() == 1);
        let arm = |(number, words): (usize, &str)| {
            let is_first = Expression::SameTerm(
                call(FIRST_FIT, &[&query]).into(),
                Box::new(Literal::from(number as i64).into()),
            );
            let tests = conditions.iter().cloned().chain(only_spelling.is_none().then_some(is_first));
            let expr =
                tests.fold(call(HAS_WORDS, &[words]), |all, test| Expression::And(all.into(), test.into()));
            GraphPattern::Filter {
                expr,
                inner: Box::new(GraphPattern::Bgp { patterns: vec![triple.clone()] }),
            }
        };
        let arms = names.words().enumerate().map(arm).collect();
        let mut pattern = self.limits.balance(arms, |left, right| GraphPattern::Union { left, right })?;
        let words = names.words().next().unwrap_or_default();
        let mut score = only_spelling
            .map_or_else(|| call(BEST_SCORE, &[words, &query]), |it| call(WORDS_SCORE, &[words, it]));
        if let Some(variable) = results.score.clone() {
            let expression = std::mem::replace(&mut score, variable.clone().into());
            pattern = GraphPattern::Extend { inner: Box::new(pattern), variable, expression };
        }
        self.level.scores.push(score.clone());
        if limit.is_none() {
            return Ok(pattern);
        }
        let subject =
            if let TermPattern::Variable(variable) = results.subject { Some(variable) } else { None };
        let mut variables = Vec::from_iter(subject.into_iter().chain(results.score).chain([literal]));
        let alias = |inner, from: Variable, variable| GraphPattern::Extend {
            inner: Box::new(inner),
            variable,
            expression: from.into(),
        };
        // A tested row's values go into what a subquery projects, and each row would then have a limit of its own.
        let mut aliases = Vec::new();
        if self.is_in_exists {
            for variable in &mut variables {
                let hidden = self.hidden_variable("best");
                pattern = alias(pattern, variable.clone(), hidden.clone());
                aliases.push((hidden.clone(), std::mem::replace(variable, hidden)));
            }
        }
        let inner = GraphPattern::OrderBy {
            inner: Box::new(pattern),
            expression: vec![OrderExpression::Desc(score)],
        };
        let inner = GraphPattern::Project { inner: Box::new(inner), variables };
        let best = GraphPattern::Slice { inner: Box::new(inner), start: 0, length: limit };
        Ok(aliases.into_iter().fold(best, |best, (hidden, variable)| alias(best, hidden, variable)))
    }
}

/// The different values of `variable`, if a `VALUES` that all solutions of `earlier` come from gives it only literals.
fn listed_names<'a>(earlier: &'a GraphPattern, variable: &Variable) -> Option<Vec<&'a Literal>> {
    let mut parts = vec![earlier];
    loop {
        match parts.pop()? {
            GraphPattern::Values { variables, bindings }
                if let Some(column) = variables.iter().position(|it| it == variable) =>
            {
                let names = bindings.iter().map(|row| {
                    if let Some(GroundTerm::Literal(name)) = &row[column] { Some(name) } else { None }
                });
                let (mut names, mut seen) =
                    (names.collect::<Option<Vec<_>>>()?, std::collections::HashSet::new());
                names.retain(|&name| seen.insert(name));
                return Some(names);
            }
            GraphPattern::Join { left, right } => parts.extend([&**left, right]),
            GraphPattern::LeftJoin { left: inner, .. }
            | GraphPattern::Minus { left: inner, .. }
            | GraphPattern::Extend { inner, .. } => parts.push(inner),
            _ => {}
        }
    }
}

impl Results {
    fn of(terms: Vec<TermPattern>) -> Result<Self, String> {
        if terms.len() > 3 {
            return Err(
                "it gives at most (?subject ?score ?literal); for the graph, put it in GRAPH ?g { }".into()
            );
        }
        if (1..terms.len()).any(|index| terms[..index].contains(&terms[index])) {
            return Err("its subject, score and literal must be different variables".into());
        }
        let mut terms = terms.into_iter();
        let subject = terms.next().filter(|term| !matches!(term, TermPattern::Literal(_)));
        let mut variable = || match terms.next() {
            Some(TermPattern::Variable(variable)) => Ok(Some(variable)),
            Some(_) => Err("its score and its literal must be variables"),
            None => Ok(None),
        };
        let subject = subject.ok_or("its subject must be a variable or an IRI")?;
        Ok(Self { subject, score: variable()?, literal: variable()? })
    }

    fn text_bytes(&self) -> usize {
        let variables = self.score.iter().chain(&self.literal).map(|variable| variable.as_str().len());
        self.subject.to_string().len() + variables.sum::<usize>()
    }
}

impl Arguments {
    fn of(items: Vec<TermPattern>, results: &Results) -> Result<Self, String> {
        const USAGE: &str =
            "it takes (predicate \"words\" limit \"lang:en\"), of which only the words are needed";
        let (mut predicates, mut literals) = (Vec::new(), Vec::new());
        for item in items {
            match item {
                TermPattern::NamedNode(iri) if literals.is_empty() => predicates.push(iri),
                TermPattern::Literal(literal) => literals.push(literal),
                _ => return Err(USAGE.into()),
            }
        }
        let mut literals = literals.into_iter().peekable();
        let is_string = |literal: &Literal| literal.language().is_some() || literal.datatype() == xsd::STRING;
        let words = literals.next_if(is_string).ok_or(USAGE)?;
        let names = Names::parse(words.value()).map_err(|error| error.to_string())?;
        let limit = literals.next_if(|literal| literal.datatype() == xsd::INTEGER).map(|literal| {
            let is_whole = |digits: &&str| !digits.is_empty() && digits.bytes().all(|it| it.is_ascii_digit());
            let digits =
                Some(literal.value()).filter(is_whole).ok_or("its limit is a whole number without a sign");
            // Only overflow can fail here, and no answer has that many rows.
            digits.map(|digits| digits.parse().unwrap_or(usize::MAX))
        });
        let option = literals.next();
        let language = match &option {
            Some(option) => {
                Some(language_option(option.value().strip_prefix("lang:").ok_or(USAGE)?, &words)?)
            }
            None => words.language(),
        };
        if literals.next().is_some() {
            return Err(USAGE.into());
        }
        let (language, limit) = (language.map(str::to_owned), limit.transpose()?);
        if limit.is_some() && matches!(results.subject, TermPattern::BlankNode(_)) {
            return Err("with a limit, its subject cannot be a blank node".into());
        }
        Ok(Self { predicates, names, query: words.value().to_owned(), language, limit })
    }
}

/// Checks what follows `lang:`.
fn language_option<'a>(range: &'a str, words: &Literal) -> Result<&'a str, String> {
    let is_subtag = |it: &str| (1..=8).contains(&it.len()) && it.bytes().all(|it| it.is_ascii_alphanumeric());
    if range != "*" && !range.split('-').all(is_subtag) {
        return Err("`lang:` takes one language, `*` or `none`".into());
    }
    match words.language() {
        Some(tag) if !tag.eq_ignore_ascii_case(range) => Err("its words' tag and its `lang:` differ".into()),
        _ => Ok(range),
    }
}
