//! Makes a wrong guess of the snapshot cost no round trip.
//!
//! The attempt that guessed has planned some stages, each from the rows of the one before. At the confirmed snapshot those rows
//! are nearly always the same. So the attempt that replaces it sends all those stages at once, under its own header, and then plans
//! as usual. It takes the replies to a stage only if it has arrived at exactly the same calls itself. Otherwise it sends its
//! own, so no answer depends on what the guess has read (journal/running-ahead.md).

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::direct::{Calls, Reports, make_calls};
use super::{Request, Stake};
use crate::physical::RelationId;
use crate::protocol::Output;
use crate::worker::Context;

/// Marks the tasks and relations of a prefetched stage. Rows that it sends to a shard then meet no others, if it is not taken.
const PREFETCHED: u32 = 1 << 27;

pub(crate) struct Prefetcher<'a> {
    pub(super) lost: &'a Stake,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The output of the last stage that the attempt has come to by itself. Later stages have higher numbers.
    reached: RelationId,
    prefetched: VecDeque<Prefetched>,
}

struct Prefetched {
    /// As they were planned. There is at least one.
    calls: Calls,
    output: Arc<Output>,
    /// Dropping it cancels the calls.
    reports: oneshot::Receiver<Reports>,
}

impl<'a> Prefetcher<'a> {
    pub fn new(lost: &'a Stake) -> Self {
        Self { lost, state: Mutex::default() }
    }

    /// Sends each stage that the guess has planned, or yet plans.
    pub async fn run(&self, context: &Context) -> Infallible {
        let mut running = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(()) = running.next() => {}
                calls = self.lost.next_planned() => running.extend(self.send(context, calls)),
            }
        }
    }

    fn send(&self, context: &Context, calls: Calls) -> Option<impl Future<Output = ()>> {
        let (_, first) = &calls[0];
        let mut state = self.state.lock();
        if first.output.relation <= state.reached || first.header.routes != context.header.routes {
            return None;
        }
        let output = Arc::new(Output {
            relation: first.output.relation | PREFETCHED,
            held: first.output.held | PREFETCHED,
            ..Output::clone(&first.output)
        });
        let mut own = calls.clone();
        for (_, call) in &mut own {
            call.header = context.header.clone();
            call.priority = context.job.priority();
            call.output = output.clone();
            call.tasks.iter_mut().for_each(|task| task.number |= PREFETCHED);
        }
        let (mut sender, reports) = oneshot::channel();
        state.prefetched.push_back(Prefetched { calls, output, reports });
        Some(async move {
            let outcome = tokio::select! {
                biased;
                () = sender.closed() => return,
                outcome = make_calls(context, own, None) => outcome,
            };
            // After a failure the attempt makes the calls itself, and deals with what comes of that.
            let _ = outcome.map(|reports| sender.send(reports));
        })
    }

    /// The reports for these `calls`, if the same have been sent already, and the output that they name.
    pub(super) async fn take(&self, calls: &Calls) -> Option<(Arc<Output>, Reports)> {
        let own_output = &calls[0].1.output;
        let prefetched = {
            let mut state = self.state.lock();
            state.reached = state.reached.max(own_output.relation);
            let next =
                state.prefetched.pop_front_if(|it| it.calls[0].1.output.relation <= own_output.relation)?;
            if work_of(&next.calls).is_none_or(|work| Some(work) != work_of(calls)) {
                // The later stages rest on this one.
                *state = State { reached: RelationId::MAX, prefetched: VecDeque::new() };
                return None;
            }
            next
        };
        let reports = prefetched.reports.await.ok()?;
        // Rows that have all come back can take the name by which the next stage of the guess knows them.
        let has_left_rows = reports.iter().any(|(_, report)| !report.sent.is_empty());
        Some((if has_left_rows { prefetched.output } else { own_output.clone() }, reports))
    }
}

/// Whether another attempt could make these calls. They must carry all their rows, and no id that only this one knows.
pub(super) fn can_prefetch(calls: &Calls, has_computed_terms: bool) -> bool {
    !has_computed_terms && !calls.is_empty() && calls.iter().all(|(_, call)| call.can_repeat())
}

/// All that the calls say, besides their header and their priority.
fn work_of(calls: &Calls) -> Option<Vec<u8>> {
    let (_, first) = &calls[0];
    let tasks = Vec::from_iter(calls.iter().map(|(_, call)| &call.tasks));
    postcard::to_allocvec(&(&first.pipelines, &first.output, tasks)).ok()
}
