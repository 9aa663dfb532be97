//! What can be asked about each kind of entity, and roughly how many rows each hop makes.
//!
//! The fan-outs are those of a graph of 100 million triples. They only keep a template's work within its
//! class's budget, and are fixed so that a seed gives the same templates at every size.

use super::Path;
use crate::graph::{Kind, Link, Predicate};

/// Attributes of which every entity of the kind has exactly one.
pub fn required(kind: Kind) -> &'static [Predicate] {
    use Predicate::*;
    match kind {
        Kind::Gene => &[Label, Accession, Chromosome],
        Kind::Protein => &[Label, Accession, Length],
        Kind::Compound => &[Label, Accession, Formula, Mass],
        Kind::Paper => &[Title, Accession, Year, Journal],
        Kind::Trial => &[Label, Accession, Phase, Status],
        Kind::Disease => &[Label, Accession],
    }
}

/// Attributes that may be missing. Only synonyms can be several.
pub fn optional(kind: Kind) -> &'static [Predicate] {
    use Predicate::*;
    match kind {
        Kind::Gene | Kind::Protein | Kind::Disease => &[Synonym],
        Kind::Compound => &[Synonym, Approved],
        Kind::Paper => &[Published, Abstract],
        Kind::Trial => &[Started, Enrolment],
    }
}

/// Numbers and dates, which can be asked for by range.
pub fn measures(kind: Kind) -> &'static [Predicate] {
    use Predicate::*;
    match kind {
        Kind::Gene => &[Chromosome],
        Kind::Protein => &[Length],
        Kind::Compound => &[Mass, Approved],
        Kind::Paper => &[Year, Published],
        Kind::Trial => &[Phase, Started, Enrolment],
        Kind::Disease => &[],
    }
}

/// SPARQL 1.1 defines no order on `xsd:date`, so dates are compared as strings, and never sorted by.
pub fn is_date(predicate: Predicate) -> bool {
    matches!(predicate, Predicate::Approved | Predicate::Published | Predicate::Started)
}

/// The measures that can be sorted by.
pub fn numbers(kind: Kind) -> Vec<Predicate> {
    measures(kind).iter().copied().filter(|&predicate| !is_date(predicate)).collect()
}

/// Attributes with few values, which can be grouped by or asked for exactly.
pub fn categories(kind: Kind) -> &'static [Predicate] {
    use Predicate::*;
    match kind {
        Kind::Gene => &[Chromosome],
        Kind::Paper => &[Year, Journal],
        Kind::Trial => &[Phase, Status],
        Kind::Protein | Kind::Compound | Kind::Disease => &[],
    }
}

/// A link, walked in one direction.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Hop {
    pub link: Link,
    pub is_backward: bool,
}

/// How a walk came to an entity. It decides how likely the entity is to be a hub.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    /// It was named in the query.
    Named,
    By(Hop),
}

impl Hop {
    /// Every hop that leaves the kind.
    pub fn leaving(kind: Kind) -> Vec<Hop> {
        let both_ways = |link| [false, true].map(|is_backward| Hop { link, is_backward });
        let starts_here = |hop: &Hop| Hop { is_backward: !hop.is_backward, ..*hop }.end() == kind;
        Link::ALL.into_iter().flat_map(both_ways).filter(starts_here).collect()
    }

    pub fn end(self) -> Kind {
        if self.is_backward { self.link.subject() } else { self.link.object() }
    }

    pub fn path(self) -> Path {
        let predicate = self.link.predicate();
        if self.is_backward { Path::Backward(predicate) } else { Path::Forward(predicate) }
    }

    /// The mean number of neighbours. Going back along the link that one came by meets hubs in proportion to
    /// their size, and the diseases that queries name are those with the most trials.
    pub fn fan_out(self, origin: Origin) -> f64 {
        let turns_back = origin == Origin::By(Hop { is_backward: false, ..self });
        match (self.link, self.is_backward) {
            (Link::Encodes | Link::InteractsWith | Link::ReportsOn, false) => 10.0,
            (Link::Targets, false) => 5.0,
            (Link::Mentions, false) => 4.0,
            (Link::Condition, false) => 1.5,
            (Link::SubClassOf, false) => 1.1,
            (Link::Condition, true) if origin == Origin::Named => 4000.0,
            (Link::Condition | Link::Mentions, true) if turns_back => 1000.0,
            (Link::Condition, true) => 23.0,
            (link, true) => {
                let mean = match link {
                    Link::ReportsOn => 33.0,
                    Link::Encodes | Link::SubClassOf => 4.0,
                    _ => 10.0,
                };
                if turns_back { 2.0 * mean } else { mean }
            }
        }
    }
}
