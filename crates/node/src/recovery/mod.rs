//! Rebuilding a cluster from the folders that survive, when too few voters are left to go on.
//!
//! All nodes are stopped, and there are three steps:
//!
//! 1. Each survivor is [inspected](inspect), which checks every file and writes nothing.
//! 2. The reports make one [`Plan`]. It follows from the reports alone, so every machine can work it out for itself.
//! 3. The plan is [applied](Plan::apply) to each folder, which keeps all that it held before.
//!
//! The survivors alone cannot show that they have every write. So before the third step the plan is held against the
//! folders that are [set aside](SetAside), and against the [voters that are absent](Plan::absent_voters).
//!
//! The result is a cluster of the survivors, with one voter, in a new epoch. That keeps out old nodes,
//! whose later commits have numbers that are now used again. Empty nodes join it as they would any other.
//! A recovery can be [undone](undo).

mod absence;
mod apply;
mod catch_up;
mod history;
mod holders;
mod last_recovery;
mod mending;
mod noted_commits;
mod numbers;
mod orders;
mod plan;
mod report;
mod rights;
mod salvage;
mod set_aside;
pub mod undo;

pub(crate) use self::apply::{KEPT_FOLDER, check_finished, make_final, was_recovered};
pub use self::mending::KeptHistory;
pub use self::plan::Plan;
pub use self::report::{Report, inspect, inspect_beside, inspect_keeping};
pub use self::set_aside::SetAside;
