//! The axioms about properties, sorted by the part that they play in a [way](crate::way).
//!
//! Every axiom is also kept in its mirror image, for the inverses, so no way is ever turned round. A chain may begin or end with
//! the property that it implies. If the property leads back into it in any other manner, no regular expression has the same
//! pairs. OWL 2 DL [forbids that](https://www.w3.org/TR/owl2-syntax/#The_Restrictions_on_the_Axiom_Closure), and it is ignored here.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::Result;
use hexad_sparql::Reserve;
use oxrdf::{NamedNode, NamedNodeRef, Term, TermRef, Triple};
use rustc_hash::FxHashMap;

use crate::axioms::Ignored;
use crate::budget::{Budget, name_bytes};
use crate::hierarchy::{Direction, Hierarchy};
use crate::vocabulary::*;
use crate::way::Role;

const CHAIN_LINKS_MAX: usize = 64;
/// What an axiom takes here, with its mirror image, beside the text of its terms.
const AXIOM_BYTES: usize = 512;

const NOT_A_PROPERTY: &str = "it has something other than a property, or the inverse of one";
const ABOUT_RULES: &str = "it is about a property that the rules themselves read";
const UNIVERSAL: &str = "it would apply to every pair of things";

pub struct Properties {
    pub(crate) hierarchy: Hierarchy<Role>,
    /// A range is the domain of the inverse.
    pub(crate) domains: BTreeSet<(NamedNode, Role)>,
    /// The chains that imply a role, and do not have it.
    pub(crate) chains: BTreeMap<Role, Vec<Vec<Role>>>,
    pub(crate) recursions: Vec<Recursion>,
    /// Equivalent roles have the same.
    pub(crate) recursion_of: BTreeMap<Role, usize>,
    ignored: Vec<Ignored>,
    size_bytes: usize,
}

/// How a role follows from itself.
#[derive(Default)]
pub(crate) struct Recursion {
    pub is_transitive: bool,
    /// The other links of the chains that end with it.
    pub before: Vec<Vec<Role>>,
    /// The other links of the chains that begin with it.
    pub after: Vec<Vec<Role>>,
}

/// What one triple says.
enum Axiom {
    /// In each pair, the first implies the second.
    Inclusions(Vec<(Role, Role)>),
    Domain(NamedNode, Role),
    Chain(Vec<Role>, Role),
    /// It is a part of another axiom.
    Part,
}

/// The triples that the blank nodes of axioms are described by.
struct Parts<'a>(FxHashMap<(TermRef<'a>, NamedNodeRef<'a>), Vec<TermRef<'a>>>);

impl<'a> Parts<'a> {
    fn new(triples: &'a [Triple]) -> Self {
        let mut objects = FxHashMap::<_, Vec<_>>::default();
        for triple in triples.iter().filter(|it| [FIRST, REST, INVERSE_OF].contains(&it.predicate.as_ref())) {
            let key = (triple.subject.as_ref().into(), triple.predicate.as_ref());
            objects.entry(key).or_default().push(triple.object.as_ref());
        }
        Self(objects)
    }

    fn only(&self, subject: TermRef<'a>, predicate: NamedNodeRef<'a>) -> Option<TermRef<'a>> {
        self.0.get(&(subject, predicate)).filter(|objects| objects.len() == 1).map(|objects| objects[0])
    }

    fn role(&self, term: TermRef<'a>) -> Result<Role, &'static str> {
        let role = match (term, self.only(term, INVERSE_OF)) {
            (TermRef::NamedNode(property), _) => Role::of(property),
            (TermRef::BlankNode(_), Some(TermRef::NamedNode(property))) => Role::of(property).inverse(),
            _ => return Err(NOT_A_PROPERTY),
        };
        match role.property.as_ref() {
            property if is_reserved(property) => Err(ABOUT_RULES),
            property if UNIVERSAL_PROPERTIES.contains(&property) => Err(UNIVERSAL),
            _ => Ok(role),
        }
    }

    /// A role that is only ever concluded may be `rdf:type`, or universal.
    fn implied_role(&self, term: TermRef<'a>) -> Result<Role, &'static str> {
        match term {
            TermRef::NamedNode(it) if it == TYPE || UNIVERSAL_PROPERTIES.contains(&it) => Ok(Role::of(it)),
            _ => self.role(term),
        }
    }

    fn links(&self, mut list: TermRef<'a>) -> Result<Vec<Role>, &'static str> {
        let mut links = Vec::new();
        while list != NIL.into() || links.is_empty() {
            let cell =
                self.only(list, FIRST).zip(self.only(list, REST)).filter(|_| links.len() < CHAIN_LINKS_MAX);
            let (first, rest) = cell.ok_or("its list is malformed, or too long")?;
            links.push(self.role(first)?);
            list = rest;
        }
        Ok(links)
    }

    fn axiom(&self, triple: &'a Triple) -> Result<Axiom, &'static str> {
        let (subject, object) = (triple.subject.as_ref().into(), triple.object.as_ref());
        let both_ways = |a: Role, b: Role| Axiom::Inclusions(vec![(a.clone(), b.clone()), (b, a)]);
        let class = || match &triple.object {
            Term::NamedNode(class) => Ok(class.clone()),
            _ => Err("it has a class expression"),
        };
        Ok(match triple.predicate.as_ref() {
            SUB_PROPERTY_OF => Axiom::Inclusions(vec![(self.role(subject)?, self.implied_role(object)?)]),
            EQUIVALENT_PROPERTY => both_ways(self.role(subject)?, self.role(object)?),
            INVERSE_OF => both_ways(self.role(subject)?, self.role(object)?.inverse()),
            DOMAIN => Axiom::Domain(class()?, self.role(subject)?),
            RANGE => Axiom::Domain(class()?, self.role(subject)?.inverse()),
            PROPERTY_CHAIN => match (self.links(object)?, self.implied_role(subject)?) {
                (mut links, whole) if links.len() == 1 => Axiom::Inclusions(vec![(links.remove(0), whole)]),
                (links, whole) => Axiom::Chain(links, whole),
            },
            TYPE if object == SYMMETRIC.into() => {
                both_ways(self.role(subject)?, self.role(subject)?.inverse())
            }
            TYPE => Axiom::Chain(vec![self.role(subject)?; 2], self.role(subject)?),
            _ => Axiom::Part,
        })
    }
}

impl Properties {
    /// From the answer to [`PROPERTIES`](crate::axioms::PROPERTIES).
    pub fn new(triples: &[Triple], reserve: Reserve<'_>) -> Result<Self> {
        let (mut budget, parts) = (Budget::new(reserve), Parts::new(triples));
        let (mut inclusions, mut chains) = (Vec::new(), Vec::new());
        let (mut domains, mut ignored, mut size_bytes) = (BTreeSet::new(), Vec::new(), 0);
        for triple in triples {
            let mut bytes = AXIOM_BYTES + 4 * triple.to_string().len();
            match parts.axiom(triple) {
                Ok(Axiom::Inclusions(pairs)) => {
                    inclusions.extend(pairs.iter().map(|(lower, upper)| (lower.inverse(), upper.inverse())));
                    inclusions.extend(pairs);
                }
                Ok(Axiom::Domain(class, role)) => _ = domains.insert((class, role)),
                Ok(Axiom::Chain(links, whole)) => {
                    bytes += 4 * links.iter().map(|link| name_bytes(&link.property)).sum::<usize>();
                    chains.push((links.iter().rev().map(Role::inverse).collect(), whole.inverse(), None));
                    chains.push((links, whole, Some(triple)));
                }
                Ok(Axiom::Part) => {}
                Err(why) => ignored.push(Ignored { axiom: triple.clone(), why }),
            }
            size_bytes += bytes;
            budget.spend(bytes)?;
        }
        let inclusions = Vec::from_iter(inclusions.iter().map(|(lower, upper)| (lower, upper)));
        let mut properties = Self {
            hierarchy: Hierarchy::new(&inclusions),
            domains,
            chains: BTreeMap::new(),
            recursions: Vec::new(),
            recursion_of: BTreeMap::new(),
            ignored,
            size_bytes,
        };
        properties.add_chains(&chains, inclusions, &mut budget)?;
        Ok(properties)
    }

    /// A chain's mirror image has no triple. In each pair of `dependencies`, the second's way needs the first's.
    fn add_chains<'a>(
        &mut self,
        chains: &'a [(Vec<Role>, Role, Option<&Triple>)],
        mut dependencies: Vec<(&'a Role, &'a Role)>,
        budget: &mut Budget<'_>,
    ) -> Result<()> {
        let mut shapes = Vec::new();
        for (links, whole, _) in chains {
            let equivalents = equivalents(&self.hierarchy, whole, budget)?;
            let is_own = |link: &Role| equivalents.binary_search(&link).is_ok();
            let others = match &links[..] {
                [first, last] if is_own(first) && is_own(last) => 0..0,
                [first, ..] if is_own(first) => 1..links.len(),
                [.., last] if is_own(last) => 0..links.len() - 1,
                _ => 0..links.len(),
            };
            dependencies.extend(links[others.clone()].iter().map(|link| (link, whole)));
            shapes.push(others);
        }
        let dependencies = Hierarchy::new(&dependencies);
        for ((links, whole, triple), shape) in chains.iter().zip(shapes) {
            let (others, dependents) =
                (&links[shape.clone()], dependencies.reach(whole, Direction::Up, budget)?);
            if others.iter().any(|link| dependents.binary_search(&link).is_ok()) {
                let why = "the property leads back into its own chain";
                self.ignored.extend(triple.map(|it| Ignored { axiom: it.clone(), why }));
            } else if others.len() == links.len() {
                self.chains.entry(whole.clone()).or_default().push(others.to_vec());
            } else {
                if !self.recursion_of.contains_key(whole) {
                    let (members, number) =
                        (equivalents(&self.hierarchy, whole, budget)?, self.recursions.len());
                    self.recursion_of.extend(members.into_iter().map(|role| (role.clone(), number)));
                    self.recursions.push(Recursion::default());
                }
                let recursion = &mut self.recursions[self.recursion_of[whole]];
                match shape.start {
                    _ if others.is_empty() => recursion.is_transitive = true,
                    0 => recursion.before.push(others.to_vec()),
                    _ => recursion.after.push(others.to_vec()),
                }
            }
        }
        Ok(())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.size_bytes == 0
    }

    pub fn ignored(&self) -> &[Ignored] {
        &self.ignored
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// The roles that hold along more than one edge by an axiom of their own, but only one of those that recur together.
    pub(crate) fn composite(&self) -> BTreeSet<&Role> {
        let recurring = BTreeMap::from_iter(self.recursion_of.iter().map(|(role, number)| (number, role)));
        let chained = self.chains.keys().filter(|role| !self.recursion_of.contains_key(role));
        chained.chain(recurring.into_values()).collect()
    }
}

fn equivalents<'a>(
    hierarchy: &'a Hierarchy<Role>,
    role: &'a Role,
    budget: &mut Budget<'_>,
) -> Result<Vec<&'a Role>> {
    let (mut above, below) =
        (hierarchy.reach(role, Direction::Up, budget)?, hierarchy.reach(role, Direction::Down, budget)?);
    above.retain(|other| below.binary_search(other).is_ok());
    Ok(above)
}
