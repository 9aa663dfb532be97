//! [SHACL Core](https://www.w3.org/TR/shacl/), compiled to queries. Nothing here does I/O, or sees the data graph.
//!
//! 1. [`Shapes::read`] takes the shapes that have targets, and all that those refer to. It refuses whatever it could not check.
//! 2. The caller runs the [`Shapes::probe`], which tells the targets that are in use and the classes that have subclasses.
//! 3. [`Shapes::checks`] gives a query for each constraint, whose rows are its violations.
//! 4. The caller runs those at one snapshot, and makes a [`report`] of the rows.
//!
//! Left out are SHACL-SPARQL, the advanced features, and recursive shapes, for which the standard gives no meaning.

mod compile;
mod graph;
mod path;
mod probe;
pub mod report;
mod shapes;

pub use self::compile::Check;
pub use self::probe::Probed;
pub use self::shapes::Shapes;

const SH: &str = "http://www.w3.org/ns/shacl#";
