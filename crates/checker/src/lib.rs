//! An independent check of the promises, which knows hexad only by its command line and HTTP.
//!
//! It has two steps, and a [`history`] file is all that passes between them:
//!
//! 1. [`record`] runs concurrent clients and writes down each request and its reply, without judging any.
//!    Meanwhile [`local`] breaks a cluster on this machine, or [`machines`] one on several.
//! 2. [`check`] holds the history against the promises.
//!
//! Checking an arbitrary history for strict serializability is NP-complete. This one is made to be easy. Most
//! writes go to a [`lane`], a subgraph that is a pure function of its version, and every [`question`] also
//! asks for the versions, so each answer has exactly one right value. The other writes draw numbered
//! [`ticket`]s, which spell out the order in which they were serialized. Beside them may run the
//! [`main_job`], whose requests go into the same history, and the clients of [`record::Also`], such as those that
//! fill and empty a [`shelf`].

pub mod check;
pub mod history;
pub mod lane;
pub mod local;
pub mod machines;
pub mod main_job;
pub mod question;
pub mod record;
pub mod shelf;
pub mod ticket;
