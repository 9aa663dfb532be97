//! [Group graph patterns](https://www.w3.org/TR/sparql11-query/#sparqlTranslateGraphPatterns).

use std::collections::HashSet;
use std::fmt::Write;
use std::mem::{replace, take};

use hexad_model::Result;
use oxrdf::{Literal, Variable};
use spargebra::algebra::{Expression, GraphPattern};
use spargebra::term::GroundTerm;

use super::Parser;
use super::limits::NODE_BYTES;
use super::token::{Kind, Token};
use super::triples::{Triples, Usage};

/// The inside of the braces of a parsed `SERVICE`, with every IRI written in full.
///
/// An endpoint should get the user's own pattern, and the algebra has no field for it. So the parser wraps the
/// pattern in a filter whose expression is that text.
pub fn service_text(inner: &GraphPattern) -> String {
    match inner {
        GraphPattern::Filter { expr: Expression::Literal(text), .. } => text.value().to_owned(),
        _ => inner.to_string(),
    }
}

/// The variables that are [in scope](https://www.w3.org/TR/sparql11-query/#variableScope) after a pattern.
pub(super) fn in_scope(pattern: &GraphPattern) -> HashSet<Variable> {
    let mut variables = HashSet::new();
    add_to_scope(pattern, &mut variables);
    variables
}

pub(super) fn add_to_scope(pattern: &GraphPattern, scope: &mut HashSet<Variable>) {
    pattern.on_in_scope_variable(|variable| {
        if !scope.contains(variable) {
            scope.insert(variable.clone());
        }
    });
}

/// A group, as far as it has been read.
#[derive(Default)]
struct Group {
    pattern: GraphPattern,
    /// They apply to the whole group, wherever in it they are written.
    filters: Vec<Expression>,
    /// The variables in scope. Only `BIND` needs them, so they are tracked from the first one on.
    scope: Option<HashSet<Variable>>,
}

impl Group {
    fn bring_into_scope(&mut self, element: &GraphPattern) {
        if let Some(scope) = &mut self.scope {
            add_to_scope(element, scope);
        }
    }

    /// Hands over the pattern so far, to be the input of the next operator.
    fn take_input(&mut self) -> Box<GraphPattern> {
        Box::new(take(&mut self.pattern))
    }
}

impl<'a> Parser<'a, '_> {
    /// Reads a pair of braces, with patterns or a subquery between them.
    pub(super) fn group(&mut self) -> Result<GraphPattern> {
        self.subtree(|parser| match parser.group_and_filter()? {
            (pattern, None) => Ok(pattern),
            (pattern, Some(expr)) => {
                parser.limits.deepen()?;
                Ok(GraphPattern::Filter { expr, inner: Box::new(pattern) })
            }
        })
    }

    /// Keeps a group's own filters apart, because `OPTIONAL` makes them its condition.
    fn group_and_filter(&mut self) -> Result<(GraphPattern, Option<Expression>)> {
        let block = self.new_block();
        let outer_block = replace(&mut self.block, block);
        let allowed_aggregates = replace(&mut self.level.allows_aggregates, false);
        let group = self.bracketed(["{", "}"], |parser| {
            if parser.tokens.take("SELECT")? {
                return Ok((parser.subquery()?, None));
            }
            parser.elements()
        })?;
        (self.block, self.level.allows_aggregates) = (outer_block, allowed_aggregates);
        Ok(group)
    }

    /// Reads the inside of a group that is not a subquery. Not inlined, so that nested subqueries take less stack.
    #[inline(never)]
    fn elements(&mut self) -> Result<(GraphPattern, Option<Expression>)> {
        let mut group = Group::default();
        self.triples_block(&mut group)?;
        while !self.tokens.peek()?.is("}") {
            self.element(&mut group)?;
            self.tokens.take(".")?;
            self.triples_block(&mut group)?;
        }
        Ok((group.pattern, self.conjunction(group.filters)?))
    }

    /// Joins conditions with `&&`, if there are any.
    pub(super) fn conjunction(&mut self, conditions: Vec<Expression>) -> Result<Option<Expression>> {
        (!conditions.is_empty()).then(|| self.limits.balance(conditions, Expression::And)).transpose()
    }

    fn triples_block(&mut self, group: &mut Group) -> Result<()> {
        let mut block = Triples::new(Usage::Pattern);
        block.earlier = take(&mut group.pattern);
        self.statements(&mut block)?;
        group.pattern = block.earlier;
        if block.paths.is_empty() {
            return self.join_to_group(group, GraphPattern::Bgp { patterns: block.triples });
        }
        let (mut triples, mut taken) = (block.triples.into_iter(), 0);
        for (position, path) in block.paths {
            let patterns = triples.by_ref().take(position - replace(&mut taken, position)).collect();
            self.join_to_group(group, GraphPattern::Bgp { patterns })?;
            self.join_to_group(group, path)?;
        }
        self.join_to_group(group, GraphPattern::Bgp { patterns: triples.collect() })
    }

    fn join_to_group(&mut self, group: &mut Group, element: GraphPattern) -> Result<()> {
        group.bring_into_scope(&element);
        group.pattern = self.join(take(&mut group.pattern), element)?;
        Ok(())
    }

    /// Joins two patterns, leaving out an empty one and merging basic graph patterns.
    pub(super) fn join(&mut self, left: GraphPattern, right: GraphPattern) -> Result<GraphPattern> {
        use GraphPattern::Bgp;
        Ok(match (left, right) {
            (Bgp { patterns }, other) | (other, Bgp { patterns }) if patterns.is_empty() => other,
            (Bgp { mut patterns }, Bgp { patterns: more }) => {
                patterns.extend(more);
                Bgp { patterns }
            }
            (left, right) => {
                self.limits.stack_operator()?;
                GraphPattern::Join { left: Box::new(left), right: Box::new(right) }
            }
        })
    }

    /// Reads any part of a group other than triples.
    fn element(&mut self, group: &mut Group) -> Result<()> {
        let token = self.tokens.peek()?;
        if self.tokens.take("FILTER")? {
            self.limits.count_operators(1)?;
            group.filters.push(self.constraint()?);
            return Ok(());
        }
        if self.tokens.take("BIND")? {
            return self.bind(group);
        }
        if self.tokens.take("VALUES")? {
            let values = self.values()?;
            return self.join_to_group(group, values);
        }
        // Every other element ends the basic graph pattern, and with it the scope of blank node labels.
        self.block = self.new_block();
        if self.tokens.take("OPTIONAL")? {
            let (right, expression) = self.group_and_filter()?;
            group.bring_into_scope(&right);
            self.limits.stack_operator()?;
            group.pattern =
                GraphPattern::LeftJoin { left: group.take_input(), right: Box::new(right), expression };
            return Ok(());
        }
        if self.tokens.take("MINUS")? {
            let right = Box::new(self.group()?);
            self.limits.stack_operator()?;
            group.pattern = GraphPattern::Minus { left: group.take_input(), right };
            return Ok(());
        }
        let element = if token.is("{") {
            self.union()?
        } else if self.tokens.take("GRAPH")? {
            self.subtree(Self::graph)?
        } else if self.tokens.take("SERVICE")? {
            self.subtree(Self::service)?
        } else if token.is("SELECT") {
            return Err(self.tokens.error(token.at, "a subquery needs a pair of braces of its own"));
        } else {
            return Err(self.tokens.unexpected(token, "`.`, `}` or a graph pattern"));
        };
        self.join_to_group(group, element)
    }

    fn bind(&mut self, group: &mut Group) -> Result<()> {
        let (expression, token) = self.bracketed(["(", ")"], Self::assignment)?;
        let variable = self.variable_of(token)?;
        if !group.scope.get_or_insert_with(|| in_scope(&group.pattern)).insert(variable.clone()) {
            let message = format!("BIND sets {}, which is already in use in this group", token.describe());
            return Err(self.tokens.error(token.at, message));
        }
        self.limits.stack_operator()?;
        group.pattern = GraphPattern::Extend { inner: group.take_input(), variable, expression };
        Ok(())
    }

    /// Reads `expression AS ?variable`.
    pub(super) fn assignment(&mut self) -> Result<(Expression, Token<'a>)> {
        let expression = self.expression()?;
        self.tokens.require("AS")?;
        let token = self.tokens.expect(Kind::Variable, "a variable")?;
        self.check_assignment(&Variable::new_unchecked(&token.text[1..]), &expression, token.at)?;
        Ok((expression, token))
    }

    fn graph(&mut self) -> Result<GraphPattern> {
        let (at, name) = (self.tokens.peek()?.at, self.variable_or_iri()?);
        self.check_graph(&name, at)?;
        let inner = Box::new(self.group()?);
        self.limits.stack_operator()?;
        Ok(GraphPattern::Graph { name, inner })
    }

    fn service(&mut self) -> Result<GraphPattern> {
        let (silent, name) = (self.tokens.take("SILENT")?, self.variable_or_iri()?);
        let start = self.tokens.peek()?;
        let was_in_service = replace(&mut self.is_in_service, true);
        let mut inner = Box::new(self.group()?);
        self.is_in_service = was_in_service;
        // A nested `SERVICE` travels inside the text of the outermost.
        if !was_in_service {
            let expr = Literal::from(self.expanded_group_text(start)?).into();
            self.limits.deepen()?;
            inner = Box::new(GraphPattern::Filter { expr, inner });
        }
        self.limits.stack_operator()?;
        Ok(GraphPattern::Service { name, inner, silent })
    }

    /// The inside of the group that has just been read from `start`, in a form that needs no prologue.
    fn expanded_group_text(&mut self, start: Token<'a>) -> Result<String> {
        let end = start.at + self.tokens.text_since(start.at).len() - "}".len();
        let mut tokens = self.tokens.rewound_to(start);
        tokens.require("{")?;
        let (mut text, mut previous_end) = (String::new(), start.at + "{".len());
        while tokens.peek()?.at < end {
            let token = tokens.next()?;
            // Tokens that touched stay together, because some endpoints allow no space in `"a"@en` or `COUNT(`.
            // But `?a<xsd:int(?b)` must not come to have `<<`, which is one token to an endpoint that knows RDF-star.
            if token.at > replace(&mut previous_end, token.at + token.text.len()) || text.ends_with('<') {
                text.push(' ');
            }
            if token.is_iri() {
                write!(text, "{}", self.iri_of(token)?).expect("writing to a string cannot fail");
            } else {
                self.limits.spend(token.text.len() + 1)?;
                text.push_str(token.text);
            }
        }
        Ok(text)
    }

    /// Reads what follows the keyword `VALUES`.
    pub(super) fn values(&mut self) -> Result<GraphPattern> {
        let (at, has_brackets) = (self.tokens.peek()?.at, self.tokens.take("(")?);
        let variables = if has_brackets { self.values_header()? } else { vec![self.variable()?] };
        let mut bindings = Vec::new();
        self.tokens.require("{")?;
        while !self.tokens.take("}")? {
            self.limits.spend(NODE_BYTES)?;
            if !has_brackets {
                bindings.push(vec![self.value()?]);
                continue;
            }
            let (start, mut row) = (self.tokens.peek()?, Vec::with_capacity(variables.len()));
            self.tokens.require("(")?;
            while !self.tokens.take(")")? {
                row.push(self.value()?);
            }
            if row.len() != variables.len() {
                let message = "each row of VALUES needs one value, or UNDEF, for each variable";
                return Err(self.tokens.error(start.at, message));
            }
            bindings.push(row);
        }
        for (variable, value) in bindings.iter().flat_map(|row| variables.iter().zip(row)) {
            if let Some(GroundTerm::NamedNode(iri)) = value {
                self.check_binding(variable, iri, at)?;
            }
        }
        Ok(GraphPattern::Values { variables, bindings })
    }

    fn values_header(&mut self) -> Result<Vec<Variable>> {
        let (mut variables, mut names) = (Vec::new(), HashSet::new());
        while !self.tokens.take(")")? {
            let token = self.tokens.expect(Kind::Variable, "a variable or `)`")?;
            if !names.insert(&token.text[1..]) {
                return Err(self.tokens.error(token.at, format!("VALUES names {} twice", token.describe())));
            }
            variables.push(self.variable_of(token)?);
        }
        Ok(variables)
    }

    fn value(&mut self) -> Result<Option<GroundTerm>> {
        self.limits.spend(NODE_BYTES)?;
        Ok(match self.tokens.next()? {
            token if token.is_iri() => Some(self.iri_of(token)?.into()),
            token if token.is("UNDEF") => None,
            token => Some(self.literal_of(token, "an IRI, a literal or UNDEF")?.into()),
        })
    }
}
