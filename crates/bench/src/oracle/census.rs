//! How many entities each class has: the answer to `SELECT ?c (COUNT(*) AS ?n) { ?x a lg:Entity, ?c } GROUP BY ?c`.

use std::collections::BTreeMap;

use rayon::prelude::*;

use super::Oracle;
use crate::graph::{CLASSES_PER_KIND, Entity, Kind, LG};
use crate::workload::Moment;

/// In a kind's counts, these follow its numbered classes.
const ALL: usize = CLASSES_PER_KIND as usize;
const WITHDRAWN: usize = ALL + 1;

impl Oracle<'_> {
    /// By the class's IRI.
    pub fn census(&self, at: Moment) -> BTreeMap<String, u64> {
        let mut census = BTreeMap::new();
        for kind in Kind::ALL {
            let count = |mut counts: Vec<u64>, entity: Entity| {
                self.graph.numbered_classes(entity).into_iter().for_each(|class| counts[class as usize] += 1);
                counts[ALL] += 1;
                counts[WITHDRAWN] +=
                    u64::from(kind == Kind::Compound && self.graph.chemistry(entity.number).is_withdrawn);
                counts
            };
            let none = || vec![0; WITHDRAWN + 1];
            let counts = (0..self.history.count_ever(kind))
                .into_par_iter()
                .map(|number| Entity::new(kind, number))
                .filter(|&entity| self.history.has_entity(entity, at))
                .fold(none, count)
                .reduce(none, |some, more| some.iter().zip(more).map(|(a, b)| a + b).collect());
            let numbered = (0..ALL).map(|class| (format!("{}Class{}", kind.name(), class + 1), class));
            let named = [(kind.name(), ALL), ("Entity", ALL), ("Withdrawn", WITHDRAWN)];
            for (name, class) in numbered.chain(named.map(|(name, class)| (name.to_owned(), class))) {
                *census.entry(format!("{LG}{name}")).or_default() += counts[class];
            }
        }
        census.retain(|_, count| *count > 0);
        census
    }
}
