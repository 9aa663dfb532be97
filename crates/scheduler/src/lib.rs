//! Decides which query computes next, which queries are refused, and when a peer is not worth waiting for.
//!
//! ```text
//! job         one query's work on one node: its client, its cost so far, its deadline
//! queue       the order in which waiting jobs get a core
//! scheduler   runs a job in morsels of about a millisecond, each of which passes through the queue
//! waits       how long each class of query has lately waited, over all the queues that it passed
//! peers       the failure detector; its pings also bring back each peer's queueing delay
//! in_flight   the queries that a node has admitted, and how long one more would take
//! floods      tells a client that floods from the others
//! pacer       holds a flood's queries at their entry node while the others wait
//! hogs        tells a client that takes much of the CPU time from the others
//! tolerance   how long a wait is borne: more for a passing backlog, less in an overload
//! admission   refuses a query that would wait too long in those queues
//! hedge       asks another replica as well when one is late
//! patience    when a query's call is late, and how many of those may be made twice
//! tuning      every constant of the above
//! ```
//!
//! One signal drives it all: how long work of some [`Class`] has been waiting for a core. A busy node says so,
//! from a thread that queries cannot starve, so slowness is not mistaken for death. And suspicion cancels
//! nothing, so a false alarm costs some duplicate work and never a query.
//!
//! Memory is not shared out here. That is done by reservations, in `hexad-exec`.

mod admission;
mod backlog;
mod congestion;
mod floods;
mod hedge;
mod hogs;
mod in_flight;
mod job;
mod pacer;
mod patience;
mod peers;
mod queue;
mod scheduler;
mod tolerance;
pub mod tuning;
mod waits;

pub use admission::{Admission, Estimate};
pub use hedge::RetryBudget;
pub use job::{Class, ClientKey, Expense, Job, Priority};
pub use patience::{CallKind, Doubt, Timing};
pub use peers::{Condition, Health, Peers};
pub use scheduler::Scheduler;
