//! From SPARQL algebra to a plan. Pure functions: no I/O, and no ids yet.
//!
//! Planning has two halves. [`lower`] runs once, before anything is known about the data: it numbers the
//! variables, flattens joins into [`Group`]s and pushes filters into them. The order of a group's joins is
//! left open. [`order`] then picks one join at a time *while the query runs*, so each choice sees the real
//! sizes of all that came before it.

mod anchors;
mod cycle;
mod describe;
mod graphs_read;
mod identity;
mod labels;
mod lower;
pub mod order;
mod paging;
mod prepared;
mod projection;
mod shape;
mod sources;
mod tags_in_deletes;
mod tree;
mod vars;

pub use cycle::cyclic_core;
pub use labels::Labelled;
pub use lower::{Keyed, equals_only_itself, lower, lower_if_short};
pub use paging::{RowOrder, TieBreakers};
pub use prepared::Prepared;
pub use projection::Projection;
pub use sources::Source;
pub use tags_in_deletes::check_tags_in_deletes;
pub use tree::{
    Aggregate, Closure, ConcatOrder, Dataset, Formula, Graph, Group, Kind, Plan, Program, Remote,
    RemoteColumn, Select, Service, Slot, SortKey, Template, Triple, rank_order,
};
pub use vars::{Var, VarSet};
