//! From a parsed `CONSTRUCT` to the steps of a [`Mapping`].

use std::collections::HashMap;

use hexad_model::{Error, Result, Term};
use hexad_sparql::{Context, Expr, Function, STR_SPLIT, Scope, operands_mut};
use oxrdf::vocab::rdf;
use oxrdf::{NamedNodeRef, Variable};
use regex_automata::meta::Regex;
use spargebra::Query;
use spargebra::algebra::{self, Expression, GraphPattern};
use spargebra::term::{NamedNodePattern, TermPattern, TriplePattern};

use super::{Mapping, Place, Step};

/// Tarql declares these by itself.
pub(super) const PREFIXES: [(&str, &str); 2] =
    [("apf", "http://jena.apache.org/ARQ/property#"), ("tarql", "http://tarql.github.io/tarql#")];
const EXPAND_PREFIXED_NAME: &str = "http://tarql.github.io/tarql#expandPrefixedName";

struct Compiler {
    mapping: Mapping,
    /// The slot that each variable stands for by now. A `BIND` may take the name of a column.
    slots: HashMap<String, usize>,
    blank_nodes: HashMap<String, usize>,
    /// Inside an `OPTIONAL`, each slot that it has set, after the slot of the column with that name.
    kept: Option<Vec<(usize, usize)>>,
}

pub(super) fn compile(query: Query, prefixes: HashMap<String, String>, context: Context) -> Result<Mapping> {
    let Query::Construct { template, dataset, pattern, .. } = query else {
        return Err(Error::Invalid("a mapping must be a CONSTRUCT".into()));
    };
    if dataset.is_some() {
        return Err(Error::Invalid("a mapping has no FROM; name the table on the command line".into()));
    }
    let (names, inputs, fallbacks, row_key, steps, expressions) = Default::default();
    let mapping = Mapping {
        names,
        inputs,
        fallbacks,
        row_key,
        steps,
        expressions,
        template: Vec::new(),
        prefixes,
        context,
    };
    let mut compiler = Compiler { mapping, slots: HashMap::new(), blank_nodes: HashMap::new(), kept: None };
    compiler.pattern(match pattern {
        GraphPattern::Project { inner, .. } => *inner,
        pattern => pattern,
    })?;
    for TriplePattern { subject, predicate, object } in template {
        let triple = [subject, predicate.into(), object].map(|term| compiler.place(term));
        compiler.mapping.template.push(triple);
    }
    Ok(compiler.mapping)
}

fn unsupported(what: &str) -> Error {
    Error::Invalid(format!(
        "a mapping reads one row at a time, so it cannot have {what}. Its WHERE takes BIND, FILTER, OPTIONAL and \
         `?piece apf:strSplit (?text \"separator\")`"
    ))
}

impl Compiler {
    fn pattern(&mut self, pattern: GraphPattern) -> Result<()> {
        match pattern {
            GraphPattern::Bgp { patterns } => self.splits(&patterns),
            GraphPattern::Join { left, right } => self.pattern(*left).and_then(|()| self.pattern(*right)),
            GraphPattern::Filter { expr, inner } => self.pattern(*inner).and_then(|()| self.filter(expr)),
            GraphPattern::Extend { inner, variable, expression } => {
                self.pattern(*inner)?;
                let expression = self.expression(expression)?;
                let slot = self.set(&variable)?;
                self.mapping.steps.push(Step::Bind { expression, slot });
                Ok(())
            }
            GraphPattern::LeftJoin { left, right, expression } => {
                self.pattern(*left)?;
                let (start, first_slot) = (self.mapping.steps.len(), self.mapping.names.len());
                self.mapping.steps.push(Step::Matched);
                let outer = self.kept.replace(Vec::new());
                self.pattern(*right)?;
                expression.map_or(Ok(()), |expression| self.filter(expression))?;
                let kept = std::mem::replace(&mut self.kept, outer).unwrap_or_default();
                self.kept.iter_mut().for_each(|outer| outer.extend(&kept));
                let Mapping { names, inputs, row_key, steps, .. } = &mut self.mapping;
                let is_set = |slot: &usize| !inputs.contains(slot) && *row_key != Some(*slot);
                let slots = (first_slot..names.len()).filter(is_set).collect();
                steps[start] = Step::Optional { end: steps.len(), slots, kept };
                steps.push(Step::Matched);
                Ok(())
            }
            GraphPattern::Values { .. } => Err(unsupported("VALUES")),
            GraphPattern::Union { .. } => Err(unsupported("UNION")),
            GraphPattern::Slice { .. } => Err(unsupported("LIMIT or OFFSET")),
            _ => Err(unsupported("paths, subqueries, MINUS, GRAPH, SERVICE, grouping or ordering")),
        }
    }

    /// The only triples that a mapping may match are those of `?piece apf:strSplit (text "separator")`.
    fn splits(&mut self, triples: &[TriplePattern]) -> Result<()> {
        let has = |triple: &TriplePattern, iri: &str| matches!(&triple.predicate, NamedNodePattern::NamedNode(it) if it.as_str() == iri);
        let value = |subject: &TermPattern, predicate: NamedNodeRef<'_>| {
            triples
                .iter()
                .find(|it| it.subject == *subject && has(it, predicate.as_str()))
                .map(|it| &it.object)
        };
        let arguments = |list| {
            let rest = value(list, rdf::REST)?;
            Some((value(list, rdf::FIRST)?, value(rest, rdf::FIRST)?))
        };
        let calls = Vec::from_iter(triples.iter().filter(|triple| has(triple, STR_SPLIT)));
        // A list of two takes four triples.
        if triples.len() != 5 * calls.len() {
            return Err(unsupported("triple patterns"));
        }
        for call in calls {
            let (
                TermPattern::Variable(piece),
                Some((TermPattern::Variable(text), TermPattern::Literal(separator))),
            ) = (&call.subject, arguments(&call.object))
            else {
                return Err(unsupported("this form of apf:strSplit"));
            };
            let (separator, from) = (separator_of(separator.value())?, self.get(text));
            let slot = self.set(piece)?;
            self.mapping.steps.push(Step::Split { from, separator, slot });
        }
        Ok(())
    }

    fn filter(&mut self, expression: Expression) -> Result<()> {
        let expression = self.expression(expression)?;
        self.mapping.steps.push(Step::Filter { expression });
        Ok(())
    }

    fn expression(&mut self, mut expression: Expression) -> Result<usize> {
        self.take_out_expansions(&mut expression)?;
        let mut expr = Expr::compile(&expression, self)?;
        expr.edit(|expr| match expr {
            // Two slots that hold one term have different ids, so the terms themselves must be compared.
            Expr::SameTerm(pair) => pair[0] = Expr::Coalesce(vec![pair[0].clone()]),
            Expr::Call(Function::BNode, arguments) if arguments.len() == 1 => {
                let key = self.mapping.row_key.unwrap_or_else(|| self.new_slot(""));
                self.mapping.row_key = Some(key);
                arguments.push(Expr::Column(key));
            }
            _ => {}
        });
        self.mapping.expressions.push(expr);
        Ok(self.mapping.expressions.len() - 1)
    }

    /// Gives each call of `tarql:expandPrefixedName` steps of its own, since the engine does not know prefixes.
    fn take_out_expansions(&mut self, expression: &mut Expression) -> Result<()> {
        let arguments = match expression {
            Expression::FunctionCall(algebra::Function::Custom(name), arguments)
                if name.as_str() == EXPAND_PREFIXED_NAME =>
            {
                std::mem::take(arguments)
            }
            _ => return operands_mut(expression).into_iter().try_for_each(|it| self.take_out_expansions(it)),
        };
        let from = match <[Expression; 1]>::try_from(arguments) {
            Ok([Expression::Variable(variable)]) => self.get(&variable),
            Ok([argument]) => {
                let (expression, slot) = (self.expression(argument)?, self.new_slot(""));
                self.mapping.steps.push(Step::Bind { expression, slot });
                slot
            }
            Err(_) => return Err(Error::Invalid("tarql:expandPrefixedName takes one argument".into())),
        };
        let slot = self.new_slot("");
        self.mapping.steps.push(Step::Expand { from, slot });
        // No mapping can write a name with a hyphen.
        let name = format!("expanded-{slot}");
        self.slots.insert(name.clone(), slot);
        *expression = Variable::new_unchecked(name).into();
        Ok(())
    }

    fn place(&mut self, term: TermPattern) -> Place {
        match term {
            TermPattern::NamedNode(iri) => Place::Constant(Term::from_rdf(&iri)),
            TermPattern::Literal(literal) => Place::Constant(Term::from_rdf(&literal)),
            TermPattern::Variable(variable) => Place::Slot(self.get(&variable)),
            TermPattern::BlankNode(blank) => {
                let next = self.blank_nodes.len();
                Place::Blank(*self.blank_nodes.entry(blank.into_string()).or_insert(next))
            }
        }
    }

    fn new_slot(&mut self, name: &str) -> usize {
        self.mapping.names.push(name.into());
        self.mapping.names.len() - 1
    }

    fn get(&mut self, variable: &Variable) -> usize {
        self.slots.get(variable.as_str()).copied().unwrap_or_else(|| {
            let slot = self.new_slot(variable.as_str());
            self.slots.insert(variable.as_str().into(), slot);
            self.mapping.inputs.push(slot);
            slot
        })
    }

    fn set(&mut self, variable: &Variable) -> Result<usize> {
        let mut earlier = self.slots.get(variable.as_str()).copied();
        if earlier.is_some_and(|earlier| !self.mapping.inputs.contains(&earlier)) {
            return Err(Error::Invalid(format!(
                "the mapping sets {variable} twice; give each a name, and choose between them with COALESCE"
            )));
        }
        if earlier.is_none() && self.kept.is_some() {
            earlier = Some(self.get(variable));
            self.mapping.fallbacks.extend(earlier);
        }
        let slot = self.new_slot(variable.as_str());
        self.slots.insert(variable.as_str().into(), slot);
        self.kept.iter_mut().for_each(|kept| kept.extend(earlier.map(|from| (from, slot))));
        Ok(slot)
    }
}

impl Scope for Compiler {
    fn variable(&mut self, variable: &Variable) -> Option<usize> {
        Some(self.get(variable))
    }

    fn exists(&mut self, _: &GraphPattern) -> Result<usize> {
        Err(unsupported("EXISTS"))
    }
}

fn separator_of(pattern: &str) -> Result<Regex> {
    Regex::new(pattern).ok().filter(|regex| !regex.is_match("")).ok_or_else(|| {
        Error::Invalid(format!(
            "the separator {pattern:?} of apf:strSplit must be a regular expression that matches at least one \
             character. For a bar, write \"[|]\""
        ))
    })
}
