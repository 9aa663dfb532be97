//! Triples with their abbreviations (`;`, `,`, `[ ]` and collections), and property paths. Graph patterns,
//! templates and data all use them, and differ in the terms that they allow.

use hexad_model::Result;
use oxrdf::vocab::rdf;
use oxrdf::{BlankNode, NamedNode, Variable};
use spargebra::algebra::{GraphPattern, PropertyPathExpression as Path};
use spargebra::term::{NamedNodePattern, TermPattern, TriplePattern};

use super::limits::NODE_BYTES;
use super::search::TEXT_QUERY;
use super::token::{Kind, Token};
use super::{Parser, magic};

/// Where triples are written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Usage {
    /// In a group graph pattern, which is the only place for property paths.
    Pattern,
    /// After `CONSTRUCT` or `INSERT`.
    Template,
    ConstructWhere,
    DeleteTemplate,
    DeleteWhere,
    InsertData,
    DeleteData,
}

impl Usage {
    pub fn is_data(self) -> bool {
        matches!(self, Self::InsertData | Self::DeleteData)
    }

    fn is_matched(self) -> bool {
        matches!(self, Self::Pattern | Self::ConstructWhere | Self::DeleteWhere)
    }

    fn allows_blank_nodes(self) -> bool {
        !matches!(self, Self::DeleteTemplate | Self::DeleteWhere | Self::DeleteData)
    }
}

/// Collects the triples that have been read.
pub(super) struct Triples {
    usage: Usage,
    pub triples: Vec<TriplePattern>,
    /// The searches, and the paths that are more than a sequence of triples, each with the number of `triples` that precede it.
    pub paths: Vec<(usize, GraphPattern)>,
    /// What the group has before them. A search may take its names from there.
    pub earlier: GraphPattern,
}

impl Triples {
    pub fn new(usage: Usage) -> Self {
        Self { usage, triples: Vec::new(), paths: Vec::new(), earlier: GraphPattern::default() }
    }

    fn push(&mut self, subject: TermPattern, predicate: NamedNodePattern, object: TermPattern) {
        self.triples.push(TriplePattern { subject, predicate, object });
    }

    /// [Translates](https://www.w3.org/TR/sparql11-query/#sparqlTranslatePathPatterns) sequences and inverses to
    /// plain triples.
    fn push_path(&mut self, subject: TermPattern, path: Path, object: TermPattern) {
        match path {
            Path::NamedNode(predicate) => self.push(subject, predicate.into(), object),
            Path::Reverse(path) => self.push_path(object, *path, subject),
            Path::Sequence(first, second) => {
                let middle = BlankNode::default();
                self.push_path(subject, *first, middle.clone().into());
                self.push_path(middle.into(), *second, object);
            }
            path => self.paths.push((self.triples.len(), GraphPattern::Path { subject, path, object })),
        }
    }
}

#[derive(Clone)]
enum Verb {
    Variable(Variable),
    Path(Path),
}

impl<'a> Parser<'a, '_> {
    /// Whether a subject comes next.
    pub(super) fn is_at_triples(&mut self) -> Result<bool> {
        let token = self.tokens.peek()?;
        Ok(match token.kind {
            Kind::Word | Kind::Symbol => token.is_any(&["[", "(", "true", "false"]),
            Kind::End | Kind::Language => false,
            _ => true,
        })
    }

    /// Reads as many statements as come next, with dots between them and perhaps after the last.
    pub(super) fn statements(&mut self, output: &mut Triples) -> Result<()> {
        while self.is_at_triples()? {
            self.statement(output)?;
            if !self.tokens.take(".")? {
                break;
            }
        }
        Ok(())
    }

    /// Reads a subject, and all that is said about it.
    pub(super) fn statement(&mut self, output: &mut Triples) -> Result<()> {
        let start = self.tokens.peek()?;
        let (count, spent_bytes) = (output.triples.len() + output.paths.len(), self.limits.spent_bytes);
        let first_triple = output.triples.len();
        let subject = self.node(output)?;
        if start.is("(") && self.is_at_search(output.usage)? {
            return self.search_after_list(first_triple, output);
        }
        if output.usage.is_data() && matches!(subject, TermPattern::Literal(_)) {
            return Err(self.tokens.error(start.at, "a literal cannot be the subject of a stored triple"));
        }
        // `[ :p 1 ]` and `(1 2)` have made triples already, and may stand alone.
        let has_triples = output.triples.len() + output.paths.len() > count;
        if has_triples && !self.is_at_verb()? {
            return Ok(());
        }
        let subject_bytes = if has_triples { 0 } else { self.limits.spent_bytes - spent_bytes };
        self.properties(&subject, subject_bytes, start.is("("), output)
    }

    fn is_at_verb(&mut self) -> Result<bool> {
        let token = self.tokens.peek()?;
        Ok(token.is_iri() || token.kind == Kind::Variable || matches!(token.text, "a" | "(" | "^" | "!"))
    }

    /// Reads verbs with their objects. `subject_bytes` is what each further copy of the subject takes.
    fn properties(
        &mut self,
        subject: &TermPattern,
        subject_bytes: usize,
        is_list: bool,
        output: &mut Triples,
    ) -> Result<()> {
        loop {
            if self.is_at_search(output.usage)? {
                if is_list {
                    let at = self.tokens.peek()?.at;
                    let message = "text:query is malformed: the list before it cannot have other predicates";
                    return Err(self.tokens.error(at, message));
                }
                self.search(vec![subject.clone()], output)?;
            } else {
                self.property(subject, subject_bytes, output)?;
            }
            if !self.tokens.take(";")? {
                return Ok(());
            }
            while self.tokens.take(";")? {}
            if !self.is_at_verb()? {
                return Ok(());
            }
            self.limits.spend(subject_bytes)?;
        }
    }

    /// Reads one verb with its objects.
    fn property(&mut self, subject: &TermPattern, subject_bytes: usize, output: &mut Triples) -> Result<()> {
        let (spent_bytes, operators) = (self.limits.spent_bytes, self.limits.operators);
        let verb = self.verb(output.usage)?;
        let verb_bytes = self.limits.spent_bytes - spent_bytes;
        let verb_operators = self.limits.operators - operators;
        let mut object = self.node(output)?;
        while self.tokens.take(",")? {
            self.limits.spend(subject_bytes + verb_bytes)?;
            self.limits.count_operators(verb_operators)?;
            self.push_triple(subject.clone(), verb.clone(), object, output)?;
            object = self.node(output)?;
        }
        self.push_triple(subject.clone(), verb, object, output)
    }

    fn push_triple(
        &mut self,
        subject: TermPattern,
        verb: Verb,
        object: TermPattern,
        output: &mut Triples,
    ) -> Result<()> {
        self.limits.spend(NODE_BYTES)?;
        match verb {
            Verb::Path(path) => output.push_path(subject, path, object),
            Verb::Variable(variable) => output.push(subject, variable.into(), object),
        }
        Ok(())
    }

    /// Reads a subject or an object. Any triples inside it go to `output`.
    fn node(&mut self, output: &mut Triples) -> Result<TermPattern> {
        let token = self.tokens.peek()?;
        if token.is("[") {
            let node = self.new_blank_node(token, output.usage)?;
            self.bracketed(["[", "]"], |parser| match parser.tokens.peek()?.is("]") {
                true => Ok(()),
                false => parser.properties(&node, 0, false, output),
            })?;
            return Ok(node);
        }
        if token.is("(") {
            return self.bracketed(["(", ")"], |parser| parser.collection(token, output));
        }
        self.tokens.next()?;
        Ok(match token.kind {
            Kind::Iri if let Some(placeholder) = self.placeholder_of(token) => placeholder.into(),
            Kind::Iri | Kind::PrefixedName => self.iri_of(token)?.into(),
            Kind::Variable => self.variable_in(token, output.usage)?.into(),
            Kind::Blank => self.labelled_blank_node(token, output.usage)?,
            _ => self.literal_of(token, "a variable or an RDF term")?.into(),
        })
    }

    /// Reads the items of a collection that began at `start`, and returns its head.
    fn collection(&mut self, start: Token<'a>, output: &mut Triples) -> Result<TermPattern> {
        let next_cell = |parser: &mut Self, usage| match parser.tokens.peek()?.is(")") {
            true => Ok(TermPattern::from(rdf::NIL.into_owned())),
            false => parser.new_blank_node(start, usage),
        };
        self.limits.spend(rdf::NIL.as_str().len())?;
        let head = next_cell(self, output.usage)?;
        let mut cell = head.clone();
        while matches!(cell, TermPattern::BlankNode(_)) {
            let item = self.node(output)?;
            let rest = next_cell(self, output.usage)?;
            self.limits.spend(2 * (NODE_BYTES + rdf::FIRST.as_str().len()))?;
            output.push(cell.clone(), rdf::FIRST.into_owned().into(), item);
            output.push(cell, rdf::REST.into_owned().into(), rest.clone());
            cell = rest;
        }
        Ok(head)
    }

    pub(super) fn variable_in(&mut self, token: Token<'a>, usage: Usage) -> Result<Variable> {
        if usage.is_data() {
            let message =
                format!("INSERT DATA and DELETE DATA cannot hold variables, such as {}", token.describe());
            return Err(self.tokens.error(token.at, message));
        }
        self.variable_of(token)
    }

    fn check_blank_node(&self, token: Token<'a>, usage: Usage) -> Result<()> {
        if !usage.allows_blank_nodes() {
            return Err(self.tokens.error(token.at, "DELETE cannot hold blank nodes"));
        }
        Ok(())
    }

    fn new_blank_node(&self, token: Token<'a>, usage: Usage) -> Result<TermPattern> {
        self.check_blank_node(token, usage)?;
        Ok(BlankNode::default().into())
    }

    fn labelled_blank_node(&mut self, token: Token<'a>, usage: Usage) -> Result<TermPattern> {
        self.check_blank_node(token, usage)?;
        let label = &token.text[2..];
        // A template makes new nodes for each solution, so its labels are its own.
        if usage != Usage::Template
            && *self.blank_node_blocks.entry(label).or_insert(self.block) != self.block
        {
            let message = match usage {
                Usage::InsertData => format!("{} is also in an earlier operation", token.describe()),
                _ => format!("the blank node label {} cannot be used in two groups", token.describe()),
            };
            return Err(self.tokens.error(token.at, message));
        }
        self.limits.spend(label.len() + 2 * size_of::<(&str, usize)>())?;
        Ok(BlankNode::new_unchecked(label).into())
    }

    fn verb(&mut self, usage: Usage) -> Result<Verb> {
        if self.tokens.peek()?.kind == Kind::Variable {
            let token = self.tokens.next()?;
            return self.variable_in(token, usage).map(Verb::Variable);
        }
        Ok(Verb::Path(if usage == Usage::Pattern { self.path()? } else { self.predicate(usage)?.into() }))
    }

    /// Reads an IRI, or `a`.
    fn predicate(&mut self, usage: Usage) -> Result<NamedNode> {
        let token = self.tokens.next()?;
        if token.text == "a" {
            self.limits.spend(rdf::TYPE.as_str().len())?;
            return Ok(rdf::TYPE.into_owned());
        }
        if !token.is_iri() {
            return Err(self.tokens.unexpected(token, "a predicate"));
        }
        let iri = self.iri_of(token)?;
        if usage.is_matched() && !self.is_in_service && iri.as_str() == TEXT_QUERY {
            let message = "text:query cannot be part of a path, of DELETE WHERE or of CONSTRUCT WHERE";
            return Err(self.tokens.error(token.at, message));
        }
        if usage.is_matched()
            && !self.is_in_service
            && !(self.is_mapping && iri.as_str() == super::STR_SPLIT)
            && let Some(store) = magic::store_of_predicate(iri.as_str())
        {
            let message = format!(
                "{} is a magic predicate of {store}, which is not supported; to match stored triples that have \
                 it, use a variable and VALUES",
                token.describe()
            );
            return Err(self.tokens.error(token.at, message));
        }
        Ok(iri)
    }

    fn path(&mut self) -> Result<Path> {
        self.chain("|", |parser| parser.chain("/", Self::path_step, Path::Sequence), Path::Alternative)
    }

    fn path_step(&mut self) -> Result<Path> {
        let is_inverse = self.tokens.take("^")?;
        let mut path = match self.tokens.peek()?.text {
            "(" => self.bracketed(["(", ")"], Self::path)?,
            "!" => self.negated_path()?,
            _ => self.predicate(Usage::Pattern)?.into(),
        };
        let repeat: Option<fn(_) -> _> = match self.tokens.peek()?.text {
            "*" => Some(Path::ZeroOrMore),
            "+" => Some(Path::OneOrMore),
            "?" => Some(Path::ZeroOrOne),
            _ => None,
        };
        if let Some(repeat) = repeat {
            self.tokens.next()?;
            self.limits.stack_operator()?;
            path = repeat(Box::new(path));
        }
        if is_inverse {
            self.limits.deepen()?;
            path = Path::Reverse(Box::new(path));
        }
        Ok(path)
    }

    fn negated_path(&mut self) -> Result<Path> {
        self.tokens.require("!")?;
        let (mut forward, mut inverse) = (Vec::new(), Vec::new());
        let is_list = self.tokens.take("(")?;
        let mut has_more = !(is_list && self.tokens.peek()?.is(")"));
        while has_more {
            self.limits.count_operators(1)?;
            let set = if self.tokens.take("^")? { &mut inverse } else { &mut forward };
            set.push(self.predicate(Usage::Pattern)?);
            has_more = is_list && self.tokens.take("|")?;
        }
        if is_list {
            self.tokens.require(")")?;
        }
        let mut alternatives = Vec::new();
        if inverse.is_empty() || !forward.is_empty() {
            alternatives.push(Path::NegatedPropertySet(forward));
        }
        if !inverse.is_empty() {
            alternatives.push(Path::Reverse(Box::new(Path::NegatedPropertySet(inverse))));
        }
        self.limits.stack_operator()?;
        self.limits.balance(alternatives, Path::Alternative)
    }
}
