//! The SPARQL language, apart from graph patterns: parsing, and what expressions, orderings and aggregates
//! make of terms. Nothing here does I/O, or knows that there are shards.
//!
//! Everything takes a term as an [`Id`](hexad_model::Id) and, only if the id is not inline, its text. So a
//! filter on numbers or dates runs without the dictionary, and without making a string.

mod aggregate;
mod axiom_graphs;
mod clues;
pub mod compose;
mod eval;
mod exact_sum;
mod expr;
mod float_sum;
mod ordinal;
mod parse;
mod remote_blank;
mod repetition;
mod sort_key;
mod spelling;
mod update;
mod value;
mod xpath;

pub use aggregate::{Accumulator, AggregateKind};
pub use axiom_graphs::{axiom_graphs, name_axiom_graphs};
pub use eval::{Context, Evaluator, Math, Row, Toll};
pub use expr::{Comparison, Expr, Function, Scope, operands, operands_mut};
pub use ordinal::{compare_ids, ordinal, ranges_within};
pub use parse::{
    DEPTH_MAX, Declarations, Parameterised, Reserve, STR_SPLIT, check_graph_name, check_prefix_name,
    declared_prefixes, is_hidden, parameterise, parse_mapping, parse_parameterised, parse_query,
    parse_query_within, parse_update, parse_update_within, placeholder, service_text, undeclared_prefixes,
    variables,
};
pub use remote_blank::RemoteBlanks;
pub use repetition::{Repetition, has_zero_steps};
pub use sort_key::{compare_head, sort_key};
pub use spelling::spelt_bytes;
pub use update::{Operation, Transfer, Update};
pub use value::{Arithmetic, Computed, STRING_BYTES_MAX, is_ill_typed};
