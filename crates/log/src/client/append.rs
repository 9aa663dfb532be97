//! Getting a record to the leader, whoever that is, at most once, and never after its answer.
//!
//! A request has a random name, which the log remembers if it takes the record. A copy that gets no answer is *astray*:
//! it may arrive at any time, and what the leader refuses now it may take then. So the record is sent again only
//! where that copy can no longer be taken:
//!
//! - to the leader of a later term, since a copy is good for one term only, and a leader decides nothing until all that
//!   earlier terms will ever commit is in its state;
//! - or under a new name, once a [`Record::Withdraw`] of the old one has committed.
//!
//! While a copy may have been committed, the only error is a timeout.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use hexad_model::{Commit, Error, NodeId, Result};
use hexad_runtime::RpcError::{Failed, NotSent};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Shared, detour};
use crate::OrderDate;
use crate::loads::LoadOutcome::{MayHaveGrown, OfferAgain, TooFewZones, Wait};
use crate::record::{KeyState, Outcome, Record};
use crate::sequencer::is_idempotent;
use crate::state::Key;
use crate::voter::messages::{Append, AppendReply};

/// While an answer is overdue, it looks this often for a newer leader.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// For how long a leader that is busy, or cannot write, is tried before its refusal is passed on.
const PATIENCE: Duration = Duration::from_millis(1500);
/// A record that is held is given up this long before its deadline. A try that the deadline cut short would leave the
/// outcome unknown, and the reason unsaid.
const LAST_TRY_MARGIN: Duration = Duration::from_millis(500);

/// What all tries of one call have in common, through whichever node they come.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CallName {
    pub random: u128,
    /// A commit that was made before the first try.
    pub sent_after: Commit,
}

pub(super) async fn append(
    shared: &Shared,
    mut record: Record,
    call: Option<CallName>,
    deadline: Instant,
) -> Result<Outcome> {
    // The leader checks this too, but by then it holds the record.
    shared.limits.check_commit(
        &shared.layouts.current().placement,
        record.size_bytes(),
        "use `hexad load`",
    )?;
    shared.held_keys.bring_up_to_date(&mut record);
    let mut delivery = Delivery { shared, call, deadline, is_astray: false, is_in_flight: false };
    let result = timeout_at(deadline, delivery.run(Arc::new(record))).await;
    match result {
        Ok(Ok(Outcome::KeyTooOld)) => Err(Error::Timeout(
            "the request may have waited for so long that its Idempotency-Key is forgotten. It was not applied now, \
             but an earlier sending may have been"
                .into(),
        )),
        Ok(result) => result,
        Err(_) if delivery.is_astray || delivery.is_in_flight => Err(unknown()),
        Err(_) => Err(Error::LogUnanswered(shared.hold_up().unwrap_or_else(|| "the commit log could not be reached in time".into()))),
    }
}

/// For a `record` that is answered with [`Outcome::Key`].
pub(super) async fn ask_for_key(shared: &Shared, record: Record, deadline: Instant) -> Result<KeyState> {
    loop {
        match append(shared, record.clone(), None, deadline).await {
            Ok(Outcome::Key(state)) => return Ok(state),
            Ok(other) => return Err(Error::Internal(format!("the log answered a look-up with {other:?}"))),
            // Writers are slowed, not dropped.
            Err(Error::Overloaded(_)) if Instant::now() + 2 * PATIENCE < deadline => {}
            Err(error) => return Err(error),
        }
    }
}

fn unknown() -> Error {
    Error::Timeout("the commit log did not answer; the write may or may not have been committed".into())
}

struct Delivery<'a> {
    shared: &'a Shared,
    /// Other nodes may be sending under this name, so it cannot be changed. The caller withdraws it after a refusal.
    call: Option<CallName>,
    deadline: Instant,
    /// Whether a copy may have been committed without our knowing.
    is_astray: bool,
    is_in_flight: bool,
}

impl Delivery<'_> {
    async fn run(&mut self, record: Arc<Record>) -> Result<Outcome> {
        let shared = self.shared;
        let new_name = || (Key::new(shared.env.random.u128()), *shared.known_commit.borrow());
        let (mut request, mut sent_after) =
            self.call.map_or_else(new_name, |it| (Key::new(it.random), it.sent_after));
        let (owns_name, started) = (self.call.is_none(), Instant::now());
        // The log does not remember that it took such a record, and answers each copy in full.
        let is_idempotent = is_idempotent(record.unwrapped().0);
        // The last term whose leader may yet take a copy that is astray.
        let mut open_term = None;
        let date = record.unwrapped().0.ordered_name().map(|_| {
            OrderDate::current()
                .unwrap_or(OrderDate { sent_after, undated_since: owns_name.then_some(started) })
        });
        sent_after = date.map_or(sent_after, |date| date.sent_after);
        let keeps_date = || date.is_some_and(|date| date.is_fixed());
        loop {
            let known = *shared.known_commit.borrow();
            if !self.is_astray && owns_name && !keeps_date() {
                sent_after = sent_after.max(known);
            }
            let (tried, through, mut refusal) = (shared.leader(), shared.detour(), None);
            if let Some((leader, term)) = tried {
                self.is_in_flight = true;
                let has_rival = owns_name && open_term >= Some(term) && !record.is_question();
                let sent = if has_rival { Arc::new(Record::Withdraw) } else { record.clone() };
                let append = Append { term, request, sent_after, record: sent };
                let reply = tokio::select! {
                    biased;
                    reply = detour::send(shared, through, leader, append) => reply,
                    () = shared.leader_after(term) => Ok(AppendReply::Unknown),
                    () = way_ends(shared, through) => Ok(AppendReply::Unknown),
                };
                self.is_in_flight = false;
                match reply {
                    Ok(AppendReply::Done(outcome, news)) => {
                        shared.hear_from(leader, news);
                        shared.layout_of_appends.fetch_max(news.layout_version, Ordering::Relaxed);
                        shared.note_commit_of_append(&outcome, news);
                        match outcome {
                            Outcome::Withdrawn if owns_name => {
                                let (name, known) = new_name();
                                (request, sent_after) = (name, if keeps_date() { sent_after } else { known });
                                self.is_astray &= is_idempotent;
                            }
                            // The copy came first. Only the answer to the record itself waits for two zones.
                            Outcome::Repeated { .. } if has_rival => {}
                            // The withdrawal was refused, as it is before an upgrade, so nothing keeps the other copy out.
                            Outcome::Conflict
                            | Outcome::Refused(_)
                            | Outcome::StaleLookup { .. }
                            | Outcome::Erased { .. }
                            | Outcome::Load(Wait(_) | OfferAgain(_) | TooFewZones(_) | MayHaveGrown)
                                if has_rival =>
                            {
                                return Err(unknown());
                            }
                            outcome => return Ok(outcome),
                        }
                        open_term = None;
                        continue;
                    }
                    // The copy that is astray is as old, and would get the same answer.
                    Ok(AppendReply::Forgotten) if self.is_astray && is_idempotent => {
                        ((request, sent_after), open_term) = (new_name(), None)
                    }
                    Ok(AppendReply::Forgotten) if self.is_astray || !owns_name => return Err(unknown()),
                    Ok(AppendReply::Overtaken { .. } | AppendReply::Forgotten) if keeps_date() => {
                        let reason = "this order was held up, and could undo a later one; if it is still wanted, give it again";
                        return Err(if self.is_astray {
                            unknown()
                        } else {
                            Error::Unavailable(reason.into())
                        });
                    }
                    Ok(AppendReply::Overtaken { unused_through }) => {
                        // After a pause, it would be overtaken again.
                        if unused_through > sent_after {
                            sent_after = unused_through;
                            continue;
                        }
                    }
                    Ok(AppendReply::Forgotten | AppendReply::NotTaken) => {}
                    Ok(AppendReply::Held(reason)) => {
                        if !self.is_astray && Instant::now() + LAST_TRY_MARGIN >= self.deadline {
                            return Err(Error::Unavailable(reason));
                        }
                        // Every try carries the whole record, and a copy may take minutes.
                        sleep((started.elapsed() / 4).min(LAST_TRY_MARGIN / 2)).await;
                    }
                    Err(NotSent(error)) => {
                        refusal = Some(Error::Unavailable(format!("the commit log's leader: {error}")));
                    }
                    Err(Failed(error)) if error.is_unavailable() || matches!(error, Error::Overloaded(_)) => {
                        refusal = Some(error)
                    }
                    Ok(AppendReply::Unknown) | Err(Failed(Error::Unreachable { .. })) => {
                        (self.is_astray, open_term) = (true, open_term.max(Some(term)))
                    }
                    Err(_) if self.is_astray => return Err(unknown()),
                    Err(Failed(error)) => return Err(error),
                }
            }

            let has_other_way = || (shared.leader(), shared.detour()) != (tried, through);
            if has_other_way() {
                continue;
            }
            // A new leader takes records some time before it can confirm a snapshot. But one that nobody has confirmed
            // may never answer, which costs nothing only if the outcome is unknown already.
            let confirmed = tokio::select! {
                biased;
                () = shared.leader_after(tried.map_or(0, |(_, term)| term)), if self.is_astray => continue,
                confirmed = shared.read_commit() => confirmed,
            };
            match confirmed {
                Err(error) if !self.is_astray => return Err(error),
                _ if has_other_way() => continue,
                _ => {}
            }
            if let Some(refusal) = refusal.filter(|_| !self.is_astray && started.elapsed() > PATIENCE) {
                return Err(refusal);
            }
            sleep(shared.retry_pause()).await;
        }
    }
}

/// Looks for a later leader, and completes once another way to this one is known. One that is frozen or cut off would
/// never say so itself.
async fn way_ends(shared: &Shared, through: Option<NodeId>) {
    while shared.detour() == through {
        sleep(LOOK_INTERVAL).await;
        let _ = shared.read_commit().await;
    }
}
