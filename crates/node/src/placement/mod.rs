//! Deciding where shards live: at the founding, and ever after.
//!
//! The placement is part of the log's state, and changes only by a record that names the layout it was
//! computed from. So anybody may propose a change and the log picks one, and a controller on a deposed leader
//! can do no harm. `review` decides, `controller` feeds it, and `orders` are what operators and newcomers ask.

mod addresses;
mod controller;
mod draft;
mod initial;
mod lease;
mod orders;
mod pending_votes;
mod review;

pub(crate) use self::addresses::NewAddresses;
pub(crate) use self::controller::control;
pub use self::initial::{choose_voters, initial_placement};
pub(crate) use self::lease::{Lease, keep_lease};
pub use self::orders::{PlacementOrder, is_vote_stuck};
pub(crate) use self::pending_votes::PendingVotes;
pub(crate) use self::review::StalledRepair;
