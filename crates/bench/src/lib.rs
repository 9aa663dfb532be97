//! The benchmark: a generated life-science graph, traffic against it, and an oracle for the answers.

pub mod dice;
mod generate;
pub mod graph;
mod shuffle;

pub use generate::GenerateArgs;
pub use graph::{Graph, Part};
