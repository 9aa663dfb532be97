//! One query that makes the others fewer and simpler. Published shapes cover hundreds of classes, of which a graph uses a few.

use std::collections::BTreeSet;

use oxrdf::vocab::rdfs;
use oxrdf::{NamedNode, Term};

use crate::Shapes;
use crate::shapes::{Constraint, Target, Test};

/// What the data graph has, of all that the shapes name.
#[derive(Default)]
pub struct Probed {
    with_subclasses: BTreeSet<NamedNode>,
    with_members: BTreeSet<NamedNode>,
}

impl Shapes {
    /// The pattern of a `SELECT ?above ?used`, for [`Probed::add`].
    pub fn probe(&self) -> String {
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
        let [targeted, all] =
            [targeted, all].map(|it| Vec::from_iter(it.iter().map(ToString::to_string)).join(" "));
        format!(
            "{{ VALUES ?above {{ {all} }} FILTER EXISTS {{ [] {} ?above }} }}
             UNION {{ VALUES ?used {{ {targeted} }} FILTER EXISTS {{ [] a ?used }} }}",
            rdfs::SUB_CLASS_OF
        )
    }
}

impl Probed {
    pub fn add(&mut self, row: Vec<Option<Term>>) {
        for (classes, cell) in [&mut self.with_subclasses, &mut self.with_members].into_iter().zip(row) {
            classes.extend(cell.and_then(|class| NamedNode::try_from(class).ok()));
        }
    }

    /// The path from a member to the `class`.
    pub(crate) fn path_to(&self, class: &NamedNode) -> String {
        if self.with_subclasses.contains(class) { format!("a/{}*", rdfs::SUB_CLASS_OF) } else { "a".into() }
    }

    pub(crate) fn may_have_members(&self, class: &NamedNode) -> bool {
        self.with_members.contains(class) || self.with_subclasses.contains(class)
    }
}
