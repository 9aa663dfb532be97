//! Lowers [property paths](https://www.w3.org/TR/sparql11-query/#propertypaths) to joins, unions and closures.

use hexad_model::Result;
use hexad_sparql::Repetition;
use oxrdf::Variable;
use spargebra::algebra::{Expression, Function, PropertyPathExpression as Path};

use super::{Lowering, rewrite};
use crate::{Closure, Kind, Plan, Slot, Var};

impl Lowering {
    pub(super) fn path(&mut self, subject: Slot, path: &Path, object: Slot) -> Result<Plan> {
        self.check_size()?;
        Ok(match path {
            Path::NamedNode(iri) => {
                let predicate = Slot::Const(self.constant(iri));
                self.triple([subject, predicate, object])
            }
            Path::Reverse(inner) => self.path(object, inner, subject)?,
            Path::Sequence(first, second) => {
                let middle = Slot::Var(self.fresh());
                rewrite::join(self.path(subject, first, middle)?, self.path(middle, second, object)?)
            }
            Path::Alternative(a, b) => {
                rewrite::union(self.path(subject, a, object)?, self.path(subject, b, object)?)
            }
            Path::NegatedPropertySet(excluded) => {
                // No query can spell a variable with a space in its name.
                let name = Variable::new_unchecked(format!("predicate {}", self.names.len()));
                let predicate = Slot::Var(self.variable(&name));
                let excluded = excluded.iter().cloned().map(Expression::NamedNode).collect();
                let test = Expression::Not(Box::new(Expression::In(Box::new(name.into()), excluded)));
                self.filter(self.triple([subject, predicate, object]), &test)?
            }
            Path::ZeroOrMore(inner) | Path::OneOrMore(inner) | Path::ZeroOrOne(inner) => {
                let (from, to) = (self.fresh(), self.fresh());
                Plan::new(Kind::Closure(Box::new(Closure {
                    subject,
                    object,
                    graph: self.graph,
                    step: self.path(Slot::Var(from), inner, Slot::Var(to))?,
                    from,
                    to,
                    zero_steps: !matches!(path, Path::OneOrMore(_)),
                    ends_are_nodes: false,
                    further_nodes: None,
                    many_steps: !matches!(path, Path::ZeroOrOne(_)),
                })))
            }
        })
    }

    pub(super) fn repetition(&mut self, path: &Repetition<'_>) -> Result<Plan> {
        let (subject, object) = (self.slot(path.subject), self.slot(path.object));
        let (from, to) = (self.fresh(), self.fresh());
        let outer =
            std::mem::replace(&mut self.scope, Repetition::ends().into_iter().zip([from, to]).collect());
        let step = self.pattern(path.step)?;
        let mut further_nodes = None;
        if let Some(nodes) = path.further_nodes {
            let node = self.fresh();
            self.scope = [(Repetition::node(), node)].into_iter().collect();
            further_nodes = Some((node, self.pattern(nodes)?));
        }
        self.scope = outer;
        Ok(Plan::new(Kind::Closure(Box::new(Closure {
            subject,
            object,
            graph: self.graph,
            step,
            from,
            to,
            zero_steps: path.zero_steps,
            ends_are_nodes: path.is_joined,
            further_nodes,
            many_steps: path.many_steps,
        }))))
    }

    /// Any number of steps, along any predicate, each of which ends at a blank node.
    pub(super) fn through_blank_nodes(&mut self, subject: Var, object: Var) -> Result<Plan> {
        let name = Variable::new_unchecked(format!("blank node {}", self.names.len()));
        let (to, from, predicate) = (self.variable(&name), self.fresh(), self.fresh());
        let is_blank = Expression::FunctionCall(Function::IsBlank, vec![name.into()]);
        Ok(Plan::new(Kind::Closure(Box::new(Closure {
            subject: Slot::Var(subject),
            object: Slot::Var(object),
            graph: self.graph,
            step: self.filter(self.triple([from, predicate, to].map(Slot::Var)), &is_blank)?,
            from,
            to,
            zero_steps: true,
            // One that is not has no triples to give.
            ends_are_nodes: true,
            further_nodes: None,
            many_steps: true,
        }))))
    }
}

pub(super) fn has_closure(path: &Path) -> bool {
    match path {
        Path::NamedNode(_) | Path::NegatedPropertySet(_) => false,
        Path::Reverse(inner) => has_closure(inner),
        Path::Sequence(a, b) | Path::Alternative(a, b) => has_closure(a) || has_closure(b),
        Path::ZeroOrMore(_) | Path::OneOrMore(_) | Path::ZeroOrOne(_) => true,
    }
}
