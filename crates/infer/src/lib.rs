//! [Reasoning](../../../docs/using/reasoning.md) by rewriting a query. Nothing is stored, and nothing here does I/O.
//!
//! The caller reads the axioms with the queries of [`axioms`], and makes an [`Ontology`] of them. Each triple pattern is then
//! replaced by plain algebra over stored triples, whose solutions are the pattern's matches in the closure of its graph.
//!
//! - `hierarchy` finds what is above and below a class or a property.
//! - `properties` sorts the axioms about those. By them `expansion` makes a property into a `way`,
//!   which is a regular expression over stored edges.
//! - `matches` writes the algebra for one triple pattern, and `stated` for the axioms that it walks where they are stored.
//! - `rewrite` walks a query, and takes its paths apart.
//!
//! An axiom is honoured whole, or not at all. Axioms are used as they are stated: one that would itself follow from others does not count. On the way to a triple a
//! literal may be a subject, as in [OWL 2 RL](https://www.w3.org/TR/owl2-profiles/#OWL_2_RL), but no answer has one.

mod algebra;
pub mod axioms;
mod budget;
mod expansion;
mod hierarchy;
mod matches;
mod properties;
mod rewrite;
mod stated;
mod vocabulary;
mod way;

use std::collections::BTreeSet;
use std::sync::Arc;

use oxrdf::NamedNode;

pub use self::hierarchy::Classes;
pub use self::properties::Properties;
pub use self::rewrite::{Options, Rewritten};

/// The axioms of some graphs at one snapshot.
pub struct Ontology {
    pub classes: Arc<Classes>,
    pub properties: Properties,
    /// The properties whose `owl:someValuesFrom` restrictions read as edges between classes.
    pub restricted: BTreeSet<NamedNode>,
}

impl Ontology {
    pub fn is_empty(&self) -> bool {
        self.classes.0.items().is_empty() && self.properties.is_empty() && self.restricted.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        let restricted = self.restricted.iter().map(budget::name_bytes).sum::<usize>();
        self.classes.size_bytes() + self.properties.size_bytes() + restricted
    }
}
