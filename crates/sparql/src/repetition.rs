//! A path with `*`, `+` or `?` whose step is any pattern, which SPARQL cannot spell.
//!
//! In the algebra it is a `MINUS`, with a path between its ends on the left, and a subquery of the step on the right. So whatever
//! else walks the algebra finds the variables that it binds, and the triples that it reads.

use oxrdf::Variable;
use oxrdf::vocab::rdf;
use spargebra::algebra::{GraphPattern, PropertyPathExpression as Path};
use spargebra::term::TermPattern;

/// They are [hidden](crate::is_hidden), so no request has them.
const ENDS: [&str; 2] = ["step-from", "step-to"];
/// Among the subquery's variables, it says that the step is in a `UNION` with the further nodes.
const NODE: &str = "step-node";
/// Among the subquery's variables, it stands for [`Repetition::is_joined`].
const JOINED: &str = "step-joined";

pub struct Repetition<'a> {
    pub subject: &'a TermPattern,
    pub object: &'a TermPattern,
    /// It leads from the first of the [`Self::ends`] to the second. Its other variables are its own.
    pub step: &'a GraphPattern,
    pub zero_steps: bool,
    pub many_steps: bool,
    /// It binds [`Self::node`] to terms that count as nodes of the graph, even if no stored triple has them.
    pub further_nodes: Option<&'a GraphPattern>,
    /// Whether it is joined with a pattern that binds one of its ends, and only to nodes. Then none needs to be checked.
    pub is_joined: bool,
}

impl<'a> Repetition<'a> {
    pub fn ends() -> [Variable; 2] {
        ENDS.map(Variable::new_unchecked)
    }

    pub fn node() -> Variable {
        Variable::new_unchecked(NODE)
    }

    pub fn to_pattern(&self) -> GraphPattern {
        let repeat = match (self.zero_steps, self.many_steps) {
            (true, true) => Path::ZeroOrMore,
            (true, false) => Path::ZeroOrOne,
            (false, _) => Path::OneOrMore,
        };
        let (subject, object) = (self.subject.clone(), self.object.clone());
        let path = repeat(Box::new(rdf::NIL.into_owned().into()));
        let mut inner = Box::new(self.step.clone());
        let mut variables = Vec::from(Self::ends());
        if let Some(nodes) = self.further_nodes {
            inner = Box::new(GraphPattern::Union { left: inner, right: Box::new(nodes.clone()) });
            variables.push(Self::node());
        }
        variables.extend(self.is_joined.then(|| Variable::new_unchecked(JOINED)));
        GraphPattern::Minus {
            left: Box::new(GraphPattern::Path { subject, path, object }),
            right: Box::new(GraphPattern::Project { inner, variables }),
        }
    }

    /// The one that a `MINUS` with these sides stands for, if any.
    pub fn of(left: &'a GraphPattern, right: &'a GraphPattern) -> Option<Self> {
        let (GraphPattern::Path { subject, path, object }, GraphPattern::Project { inner, variables }) =
            (left, right)
        else {
            return None;
        };
        let has = |name: &str| variables.iter().any(|it| it.as_str() == name);
        let (step, further_nodes) = match &**inner {
            GraphPattern::Union { left, right } if has(NODE) => (&**left, Some(&**right)),
            step => (step, None),
        };
        ENDS.into_iter().all(has).then(|| Self {
            subject,
            object,
            step,
            zero_steps: !matches!(path, Path::OneOrMore(_)),
            many_steps: !matches!(path, Path::ZeroOrOne(_)),
            further_nodes,
            is_joined: has(JOINED),
        })
    }
}

/// Whether there is a `*` or a `?` anywhere in `path`.
pub fn has_zero_steps(path: &Path) -> bool {
    match path {
        Path::NamedNode(_) | Path::NegatedPropertySet(_) => false,
        Path::ZeroOrMore(_) | Path::ZeroOrOne(_) => true,
        Path::Reverse(inner) | Path::OneOrMore(inner) => has_zero_steps(inner),
        Path::Sequence(left, right) | Path::Alternative(left, right) => {
            has_zero_steps(left) || has_zero_steps(right)
        }
    }
}
