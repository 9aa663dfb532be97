//! The store, tested through its public interface on a simulated disk.

mod derived;
mod faults;
mod histories;
mod lost_runs;
mod model;
mod pieces;
mod purge;
mod purge_beside_split;
mod repair;
mod search;
mod sizes;
mod unmerged;
