//! [Property paths](https://www.w3.org/TR/shacl/#property-paths), as a query has them and as a report spells them.

use hexad_model::{Error, Result};
use hexad_sparql::compose::balanced;
use oxrdf::TermRef;
use oxrdf::vocab::rdf;
use spargebra::algebra::PropertyPathExpression as Algebra;

use crate::budget::{Budget, term_bytes};
use crate::graph::{Graph, invalid, local_name};
use crate::read::iri;

/// Parts that are shared count each time, so this also ends a path that contains itself.
const PARTS_MAX: usize = 200;
/// The algebra, the Turtle, and two more of that while it or a result is written.
const COPIES: usize = 4;

pub(crate) struct Path {
    pub algebra: Algebra,
    pub turtle: String,
    /// Whether it leads from any node to itself.
    pub has_zero_steps: bool,
    /// What a copy of the algebra takes.
    pub size_bytes: usize,
}

struct Reader<'a, 'g, 'r> {
    graph: &'g Graph<'a>,
    budget: &'g mut Budget<'r>,
    parts: usize,
}

impl Path {
    pub fn read<'a>(graph: &Graph<'a>, node: TermRef<'a>, budget: &mut Budget<'_>) -> Result<Self> {
        Reader { graph, budget, parts: 0 }.part(node)
    }
}

impl<'a> Reader<'a, '_, '_> {
    fn part(&mut self, node: TermRef<'a>) -> Result<Path> {
        self.count_parts(1)?;
        let size_bytes = term_bytes(node);
        self.budget.spend(COPIES * size_bytes)?;
        if node.is_named_node() && node != rdf::NIL.into() {
            return Ok(Path {
                algebra: iri(node)?.into(),
                turtle: node.to_string(),
                has_zero_steps: false,
                size_bytes,
            });
        }
        if self.graph.objects(node, rdf::FIRST).len() > 0 {
            return self.list(node, true);
        }
        let &[(operator, operand)] = self.graph.parameters(node) else { return Err(malformed()) };
        let operator = local_name(operator).unwrap_or_default();
        let (apply, may_stay): (fn(Box<Algebra>) -> Algebra, _) = match operator {
            "alternativePath" => (|inner| *inner, false),
            "inversePath" => (Algebra::Reverse, false),
            "zeroOrMorePath" => (Algebra::ZeroOrMore, true),
            "oneOrMorePath" => (Algebra::OneOrMore, false),
            "zeroOrOnePath" => (Algebra::ZeroOrOne, true),
            _ => return Err(malformed()),
        };
        let inner =
            if operator == "alternativePath" { self.list(operand, false)? } else { self.part(operand)? };
        Ok(Path {
            algebra: apply(Box::new(inner.algebra)),
            turtle: format!("[ sh:{operator} {} ]", inner.turtle),
            has_zero_steps: inner.has_zero_steps || may_stay,
            size_bytes: size_bytes + inner.size_bytes,
        })
    }

    fn count_parts(&mut self, count: usize) -> Result<()> {
        self.parts += count;
        match self.parts > PARTS_MAX {
            true => Err(invalid(format!("its path contains itself, or has over {PARTS_MAX} parts"))),
            false => Ok(()),
        }
    }

    /// Unless it `is_sequence`, its members are alternatives.
    fn list(&mut self, first: TermRef<'a>, is_sequence: bool) -> Result<Path> {
        let members = self.graph.list(first, self.budget)?;
        // A long list that contains itself would be held once for each level.
        if members.len() > PARTS_MAX {
            self.count_parts(members.len())?;
        }
        let members = members.into_iter().map(|member| self.part(member)).collect::<Result<Vec<_>>>()?;
        let without_steps = members.iter().filter(|it| it.has_zero_steps).count();
        let turtle = format!("({})", Vec::from_iter(members.iter().map(|it| it.turtle.as_str())).join(" "));
        let operator = if is_sequence { Algebra::Sequence } else { Algebra::Alternative };
        Ok(Path {
            turtle,
            has_zero_steps: without_steps >= if is_sequence { members.len() } else { 1 },
            size_bytes: members.iter().map(|it| size_of::<Algebra>() + it.size_bytes).sum(),
            algebra: balanced(members.into_iter().map(|it| it.algebra).collect(), operator)
                .ok_or_else(malformed)?,
        })
    }
}

fn malformed() -> Error {
    invalid("its sh:path is malformed")
}
