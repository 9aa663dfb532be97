//! A regular expression over stored edges, which gives all pairs that a property holds for.

use std::collections::BTreeSet;

use oxrdf::NamedNode;

use crate::budget::name_bytes;

/// A property or its inverse, which OWL calls an
/// [object property expression](https://www.w3.org/TR/owl2-syntax/#Object_Property_Expressions).
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Role {
    pub property: NamedNode,
    pub is_inverse: bool,
}

impl Role {
    pub fn of(property: impl Into<NamedNode>) -> Self {
        Self { property: property.into(), is_inverse: false }
    }

    pub fn inverse(&self) -> Self {
        Self { property: self.property.clone(), is_inverse: !self.is_inverse }
    }
}

/// Any one of its parts.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Way {
    pub stored: BTreeSet<Role>,
    /// An edge between classes, by a restriction on one of these. It has no inverse: that every alveolus is part of a lung
    /// says nothing about every lung.
    pub restricted: BTreeSet<NamedNode>,
    pub walks: BTreeSet<Vec<Leg>>,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Leg(pub Way, pub Times);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Times {
    Once,
    OneOrMore,
    ZeroOrMore,
}

impl Way {
    pub fn along(roles: impl IntoIterator<Item = Role>) -> Self {
        Self { stored: roles.into_iter().collect(), ..Self::default() }
    }

    /// One leg after the other, of which at least one must be taken.
    pub fn walk(legs: impl IntoIterator<Item = Leg>) -> Self {
        let legs =
            legs.into_iter().filter(|Leg(way, times)| !(way.is_empty() && *times == Times::ZeroOrMore));
        let legs = Vec::from_iter(legs.map(|Leg(way, times)| match times {
            Times::Once => Leg(way, times),
            _ => Leg(way.without_repeats(), times),
        }));
        if legs.iter().any(|Leg(way, _)| way.is_empty()) {
            return Self::default();
        }
        match <[Leg; 1]>::try_from(legs) {
            Ok([Leg(way, Times::Once)]) => way,
            Ok(leg) => Self { walks: [leg.into()].into(), ..Self::default() },
            Err(legs) => Self { walks: [legs].into(), ..Self::default() },
        }
    }

    pub fn is_empty(&self) -> bool {
        self.stored.is_empty() && self.restricted.is_empty() && self.walks.is_empty()
    }

    pub fn add(&mut self, other: Self) {
        self.stored.extend(other.stored);
        self.restricted.extend(other.restricted);
        self.walks.extend(other.walks);
    }

    /// For a way that is repeated as a whole.
    fn without_repeats(mut self) -> Self {
        for walk in std::mem::take(&mut self.walks) {
            match &walk[..] {
                [Leg(way, Times::OneOrMore)] => self.add(way.clone()),
                _ => _ = self.walks.insert(walk),
            }
        }
        self
    }

    /// A simpler way that leads somewhere from the same nodes.
    pub fn beginnings(mut self) -> Self {
        for mut walk in std::mem::take(&mut self.walks) {
            while walk.pop_if(|Leg(_, times)| *times == Times::ZeroOrMore).is_some() {}
            let last = walk.pop().map(|Leg(way, _)| Leg(way.beginnings(), Times::Once));
            self.add(Self::walk(walk.into_iter().chain(last)));
        }
        self
    }

    /// The stored edges that a `walk` can begin with.
    pub fn first_roles(walk: &[Leg]) -> BTreeSet<&Role> {
        let optional = walk.iter().take_while(|Leg(_, times)| *times == Times::ZeroOrMore).count();
        let ways = walk.iter().take(optional + 1).map(|Leg(way, _)| way);
        ways.flat_map(|way| {
            way.stored.iter().chain(way.walks.iter().flat_map(|walk| Self::first_roles(walk)))
        })
        .collect()
    }

    /// The least number of triple patterns that it is written with.
    pub fn patterns(&self) -> usize {
        let inside: usize = self.walks.iter().flatten().map(|Leg(way, _)| way.patterns()).sum();
        usize::from(!self.stored.is_empty()) + usize::from(!self.restricted.is_empty()) + inside
    }

    pub fn size_bytes(&self) -> usize {
        let names = self.stored.iter().map(|role| &role.property).chain(&self.restricted);
        let inside: usize = self.walks.iter().flatten().map(|Leg(way, _)| way.size_bytes()).sum();
        size_of::<Leg>() + names.map(name_bytes).sum::<usize>() + inside
    }

    /// If not, it cannot lead from a literal.
    pub fn has_inverse(&self) -> bool {
        self.stored.iter().any(|role| role.is_inverse)
            || self.walks.iter().flatten().any(|Leg(way, _)| way.has_inverse())
    }

    /// Whether its pattern gives each pair once, and binds nothing else.
    pub fn is_distinct(&self) -> bool {
        let parts = self.stored.len() + self.walks.iter().map(Vec::len).sum::<usize>();
        parts == 1 && self.restricted.is_empty()
    }
}
