//! One query that makes the others fewer and simpler. Published shapes cover hundreds of classes, of which a graph uses a few.

use std::collections::BTreeSet;

use hexad_sparql::compose::{filter, select_distinct, triple, union, values};
use oxrdf::vocab::{rdf, rdfs};
use oxrdf::{NamedNode, NamedNodeRef, Term, Variable};
use spargebra::algebra::{Expression, GraphPattern, PropertyPathExpression as Path};

use crate::Shapes;
use crate::shapes::{Constraint, Target, Test};

/// What the data graph has, of all that the shapes name.
#[derive(Default)]
pub struct Probed {
    with_subclasses: BTreeSet<NamedNode>,
    with_members: BTreeSet<NamedNode>,
}

impl Shapes {
    /// Its rows are for [`Probed::add`]. It takes less memory than the shapes have reserved for their terms.
    pub fn probe(&self) -> GraphPattern {
        let (mut targeted, mut all) = (BTreeSet::new(), BTreeSet::new());
        for shape in &self.all {
            targeted.extend(
                shape
                    .targets
                    .iter()
                    .filter_map(|it| if let Target::Class(class) = it { Some(class) } else { None }),
            );
            all.extend(shape.constraints.iter().filter_map(|(_, it)| match it {
                Constraint::Each(Test::Class(class)) => Some(class),
                _ => None,
            }));
        }
        all.extend(&targeted);
        let [above, used, any] = ["above", "used", "any"].map(Variable::new_unchecked);
        let found = |classes: BTreeSet<&NamedNode>, predicate: NamedNodeRef<'_>, class: &Variable| {
            let is_object =
                Expression::Exists(Box::new(triple(any.clone(), predicate.into_owned(), class.clone())));
            filter(values(class, classes.into_iter().map(|it| it.clone().into())), is_object)
        };
        let arms = vec![found(all, rdfs::SUB_CLASS_OF, &above), found(targeted, rdf::TYPE, &used)];
        select_distinct(union(arms), [&above, &used])
    }
}

impl Probed {
    pub fn add(&mut self, row: &[Option<Term>]) {
        for (classes, cell) in [&mut self.with_subclasses, &mut self.with_members].into_iter().zip(row) {
            classes.extend(cell.clone().and_then(|class| NamedNode::try_from(class).ok()));
        }
    }

    /// The `member` is one of the `class`, or of a class below it.
    pub(crate) fn membership(&self, member: &Variable, class: &NamedNode) -> GraphPattern {
        let mut path = Path::from(rdf::TYPE.into_owned());
        if self.with_subclasses.contains(class) {
            let upwards = Path::ZeroOrMore(Box::new(rdfs::SUB_CLASS_OF.into_owned().into()));
            path = Path::Sequence(Box::new(path), Box::new(upwards));
        }
        GraphPattern::Path { subject: member.clone().into(), path, object: class.clone().into() }
    }

    pub(crate) fn may_have_members(&self, class: &NamedNode) -> bool {
        self.with_members.contains(class) || self.with_subclasses.contains(class)
    }
}
