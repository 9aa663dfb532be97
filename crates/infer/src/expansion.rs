//! Makes a property into the [`Way`] that it holds along.
//!
//! An ontology such as OBO's Relation Ontology has hundreds of chains, of which few can match any one store. So where the
//! properties in use are known, the others are left out, with every chain that needs one.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::Result;
use oxrdf::NamedNode;

use crate::Ontology;
use crate::budget::{Budget, too_large};
use crate::properties::{Properties, Recursion};
use crate::vocabulary::is_reserved;
use crate::way::{Leg, Role, Times, Way};

/// How deep one property's way may lie inside another's.
const NESTING_MAX: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Edges {
    Stored,
    /// Those between classes too.
    All,
}

pub(crate) struct Expansion<'a> {
    ontology: &'a Ontology,
    used: Option<&'a BTreeSet<NamedNode>>,
    /// The properties that were left out since they are not used.
    pub left_out: BTreeSet<NamedNode>,
    made: BTreeMap<(Role, Edges), Way>,
}

impl<'a> Expansion<'a> {
    pub fn new(ontology: &'a Ontology, used: Option<&'a BTreeSet<NamedNode>>) -> Self {
        Self { ontology, used, left_out: BTreeSet::new(), made: BTreeMap::new() }
    }

    pub fn may_be_stored(&mut self, property: &NamedNode) -> bool {
        let may = self.used.is_none_or(|used| used.contains(property) || is_reserved(property.as_ref()));
        if !may && !self.left_out.contains(property) {
            self.left_out.insert(property.clone());
        }
        may
    }

    pub fn way(&mut self, role: &Role, edges: Edges, budget: &mut Budget<'_>) -> Result<Way> {
        self.nested_way(role, edges, 0, budget)
    }

    fn nested_way(
        &mut self,
        role: &Role,
        edges: Edges,
        nesting: usize,
        budget: &mut Budget<'_>,
    ) -> Result<Way> {
        if nesting > NESTING_MAX {
            return Err(too_large(&format!("its properties depend on each other over {NESTING_MAX} deep")));
        }
        let key = (role.clone(), edges);
        if !self.made.contains_key(&key) {
            let way = self.make(role, edges, nesting + 1, budget)?;
            self.made.insert(key.clone(), way);
        }
        budget.add_way(&self.made[&key])?;
        Ok(self.made[&key].clone())
    }

    fn make(&mut self, role: &Role, edges: Edges, nesting: usize, budget: &mut Budget<'_>) -> Result<Way> {
        let Ontology {
            properties: Properties { hierarchy, chains, recursions, recursion_of, .. },
            restricted,
            ..
        } = self.ontology;
        let own = recursion_of.get(role);
        let is_transitive = own.is_some_and(|&own| recursions[own].is_transitive);
        let (mut base, mut seen, mut pending) = (Way::default(), BTreeSet::from([role]), vec![role]);
        while let Some(lower) = pending.pop() {
            // Inside a transitive role, it adds nothing that another is transitive.
            let adds = |it: &Recursion| !(is_transitive && it.before.is_empty() && it.after.is_empty());
            if recursion_of.get(lower).is_some_and(|it| Some(it) != own && adds(&recursions[*it])) {
                base.add(self.nested_way(lower, edges, nesting, budget)?);
                continue;
            }
            base.stored.extend(self.may_be_stored(&lower.property).then(|| lower.clone()));
            if edges == Edges::All && !lower.is_inverse {
                base.restricted.extend(restricted.get(&lower.property).cloned());
            }
            base.add(self.any_of(chains.get(lower).map_or(&[], Vec::as_slice), edges, nesting, budget)?);
            for next in hierarchy.directly_below(lower) {
                budget.follow(1)?;
                pending.extend(seen.insert(next).then_some(next));
            }
        }
        let Some(Recursion { before, after, .. }) =
            own.filter(|_| !base.is_empty()).map(|&own| &recursions[own])
        else {
            return Ok(base);
        };
        let once = Way::walk([
            Leg(self.any_of(before, edges, nesting, budget)?, Times::ZeroOrMore),
            Leg(base, Times::Once),
            Leg(self.any_of(after, edges, nesting, budget)?, Times::ZeroOrMore),
        ]);
        Ok(if is_transitive { Way::walk([Leg(once, Times::OneOrMore)]) } else { once })
    }

    fn any_of(
        &mut self,
        chains: &[Vec<Role>],
        edges: Edges,
        nesting: usize,
        budget: &mut Budget<'_>,
    ) -> Result<Way> {
        let mut any = Way::default();
        for links in chains {
            let legs =
                links.iter().map(|link| Ok(Leg(self.nested_way(link, edges, nesting, budget)?, Times::Once)));
            any.add(Way::walk(legs.collect::<Result<Vec<_>>>()?));
        }
        Ok(any)
    }
}
