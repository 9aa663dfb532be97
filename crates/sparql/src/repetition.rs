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

pub struct Repetition<'a> {
    pub subject: &'a TermPattern,
    pub object: &'a TermPattern,
    /// It leads from the first of the [`Self::ends`] to the second. Its other variables are its own.
    pub step: &'a GraphPattern,
    pub zero_steps: bool,
    pub many_steps: bool,
}

impl<'a> Repetition<'a> {
    pub fn ends() -> [Variable; 2] {
        ENDS.map(Variable::new_unchecked)
    }

    pub fn to_pattern(&self) -> GraphPattern {
        let repeat = match (self.zero_steps, self.many_steps) {
            (true, true) => Path::ZeroOrMore,
            (true, false) => Path::ZeroOrOne,
            (false, _) => Path::OneOrMore,
        };
        let (subject, object) = (self.subject.clone(), self.object.clone());
        let path = repeat(Box::new(rdf::NIL.into_owned().into()));
        let step =
            GraphPattern::Project { inner: Box::new(self.step.clone()), variables: Self::ends().into() };
        GraphPattern::Minus {
            left: Box::new(GraphPattern::Path { subject, path, object }),
            right: Box::new(step),
        }
    }

    /// The one that a `MINUS` with these sides stands for, if any.
    pub fn of(left: &'a GraphPattern, right: &'a GraphPattern) -> Option<Self> {
        let (GraphPattern::Path { subject, path, object }, GraphPattern::Project { inner, variables }) =
            (left, right)
        else {
            return None;
        };
        let (zero_steps, many_steps) =
            (!matches!(path, Path::OneOrMore(_)), !matches!(path, Path::ZeroOrOne(_)));
        variables.iter().map(Variable::as_str).eq(ENDS).then_some(Self {
            subject,
            object,
            step: inner,
            zero_steps,
            many_steps,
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
