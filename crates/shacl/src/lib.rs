//! [SHACL Core](https://www.w3.org/TR/shacl/), compiled to queries. Nothing here does I/O, or sees the data graph.
//!
//! 1. [`Shapes::read`] takes the shapes that have targets, and all that those refer to. It refuses whatever it could not check.
//! 2. The caller runs the [`Shapes::probe`], which tells the targets that are in use and the classes that have subclasses.
//! 3. [`Shapes::checks`] lists the constraints, and [`Shapes::queries`] writes those whose rows are the violations of one.
//! 4. The caller runs those at one snapshot, and makes a [`report`] of the rows.
//!
//! Each step tells a [`Reserve`](hexad_sparql::Reserve) of its memory as it goes, and ends as soon as that refuses.
//!
//! Left out are SHACL-SPARQL, the advanced features, and recursive shapes, for which the standard gives no meaning.

mod budget;
mod checks;
mod compile;
mod graph;
mod path;
mod probe;
mod read;
pub mod report;
mod shapes;
mod value_tests;
mod vocabulary;

pub use self::checks::{Check, Violations};
pub use self::probe::Probed;
pub use self::shapes::Shapes;
pub use self::vocabulary::refuse_undefined_prefixes;

const SH: &str = "http://www.w3.org/ns/shacl#";

/// The base to read a document of shapes with. An IRI that begins so was relative, and can name a shape but nothing in the data.
pub const BASE_IRI: &str = "http://shapes.invalid/";
