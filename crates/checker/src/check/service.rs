//! What was served, and what was not, while each fault was in force.
//!
//! Every node has a reader and a writer that ask it alone, without pause. An outage is the longest time for
//! which one of the nodes that should serve answered none of them, nor anybody else.

use super::{History, Verdict};
use crate::history::{Call, Change, Due, Failure, NodeId, Promise, Read, Window};
use crate::question::{Question, Scope};

const OUTAGE_MAX_US: u64 = 2_000_000;

pub fn check(history: &History, timed: bool, verdict: &mut Verdict) {
    // A point query may be answered while most of the graph is out of reach, so it does not end an outage.
    let joins = history
        .served()
        .filter(|(read, _)| matches!(read.question.scope(), Scope::One(_) | Scope::All | Scope::Draws));
    let reads: Vec<Call> = joins.map(|(read, _)| read.call).collect();
    let writes: Vec<Call> = history.acknowledgements().map(|(write, _)| write.call).collect();
    let job_end_us =
        history.reads.iter().filter(|it| it.question == Question::Job).map(|it| it.call.end_us).max();

    for window in &history.windows {
        let outage_us =
            |served| window.serving.iter().map(|&node| outage_us(window, node, served)).max().unwrap_or(0);
        let (reads_us, writes_us) = (outage_us(&reads), outage_us(&writes));
        let note = format!(
            "{:7.1} s {} {} for {:.1} s: reads stopped {:.2} s, writes {:.2} s",
            seconds(window.start_us),
            window.fault,
            match window.struck.len() {
                0..=5 => format!("{:?}", window.struck),
                many => format!("[{many} nodes]"),
            },
            seconds(window.end_us - window.start_us),
            seconds(reads_us),
            seconds(writes_us)
        );
        let is_timed = timed && matches!(window.due, Due::Service | Due::EveryRequest | Due::Shunned);
        if is_timed || matches!(window.due, Due::EveryRequest) {
            check_none_fails(history, window, verdict);
        }
        if is_timed && reads_us.max(writes_us) > OUTAGE_MAX_US {
            verdict.broken(Promise::Available, note.clone());
        }
        match &window.due {
            Due::EveryRequest if job_end_us.is_some_and(|end_us| end_us < window.end_us) => {
                verdict.broken(
                    Promise::Evidence,
                    format!("the main job had ended; give it more --seconds: {note}"),
                );
            }
            Due::Shunned => {
                let answered = history.served().map(|(read, _)| &read.call).chain(&writes);
                for call in
                    answered.filter(|call| window.struck.contains(&call.node) && is_within(window, call))
                {
                    verdict
                        .broken(Promise::RefusesStrangers, format!("{call:?} succeeded in another cluster"));
                }
            }
            Due::Replaced => {
                // It takes no vote to tell a client again of a commit that was acknowledged before the cut.
                let is_repeat = |change, commit| {
                    let fate = &history.fates[change];
                    fate.commit == Some(commit)
                        && fate.acknowledged_us.is_some_and(|at_us| at_us <= window.start_us)
                };
                let writes = history
                    .acknowledgements()
                    .filter(|&(write, commit)| !is_repeat(&write.change, commit))
                    .map(|(write, _)| &write.call);
                let answered = history.served().map(|(read, _)| &read.call).chain(writes);
                for call in
                    answered.filter(|call| window.struck.contains(&call.node) && is_within(window, call))
                {
                    let evidence = format!("{call:?} succeeded with the vote of a replaced process");
                    verdict.broken(Promise::ReplacedCountsForNothing, evidence);
                }
            }
            Due::Reads
                if reads_us == window.end_us - window.start_us || timed && reads_us > OUTAGE_MAX_US =>
            {
                verdict.broken(Promise::Available, note.clone());
            }
            Due::Detour if reads_us.max(writes_us) == window.end_us - window.start_us => {
                verdict.broken(Promise::Available, note.clone());
            }
            Due::OnlyErrors => {
                let answered = history.answers().map(|(read, _)| &read.call);
                for call in answered.chain(&writes).filter(|call| is_within(window, call)) {
                    verdict.broken(
                        Promise::CatchesUpFirst,
                        format!("{call:?} succeeded during {}", window.fault),
                    );
                }
            }
            Due::OnlyReads => {
                // A write that was first sent earlier may have been made earlier, and is only confirmed now.
                let is_new = |change| history.fates[change].possible_from_us >= Some(window.start_us);
                for (write, _) in history.acknowledgements() {
                    if is_within(window, &write.call) && is_new(&write.change) {
                        verdict.broken(Promise::Durable, format!("one zone alone acknowledged {write:?}"));
                    }
                }
            }
            Due::Without(shards) | Due::WithoutQuorum(shards) => {
                check_without(history, window, shards, timed, verdict)
            }
            _ => {}
        }
        verdict.notes.push(note);
    }
}

/// The main job allows each request a minute, so whatever loses a replica can be finished on another.
fn check_none_fails(history: &History, window: &Window, verdict: &mut Verdict) {
    let reads = history.reads.iter().filter(|read| read.question == Question::Job);
    let writes = history.writes.iter().filter(|write| matches!(write.change, Change::Job { .. }));
    let reads = reads.map(|read| (read.call, read.reply.as_ref().err()));
    for (call, failure) in reads.chain(writes.map(|write| (write.call, write.reply.as_ref().err()))) {
        if let Some(failure @ Failure::Status { code: 503 | 504, .. }) = failure
            && window.serving.contains(&call.node)
            && (window.start_us..=window.end_us).contains(&call.end_us)
        {
            verdict.broken(Promise::Available, format!("during {}, {call:?} got {failure:?}", window.fault));
        }
    }
}

fn check_without(history: &History, window: &Window, shards: &[String], timed: bool, verdict: &mut Verdict) {
    let (mut was_named, mut was_served) = (false, false);
    for read in history.reads.iter().filter(|read| is_within(window, &read.call)) {
        match (read.question, &read.reply) {
            (Question::Everything, Ok(_)) => {
                verdict.broken(Promise::ExplicitFailure, format!("everything was read without {shards:?}"));
            }
            (Question::Everything, Err(Failure::Status { code: 503, body }))
                if shards.iter().any(|shard| body.contains(shard)) =>
            {
                was_named = true;
            }
            (Question::Everything, Err(Failure::Status { code: 504, .. })) if had_too_little_time(read) => {}
            (Question::Everything, Err(Failure::Status { .. })) if timed => {
                verdict.broken(Promise::ExplicitFailure, format!("{shards:?} was not named: {read:?}"));
            }
            (Question::Point(_), Ok(_)) => was_served = true,
            _ => {}
        }
    }
    if !was_named {
        verdict.broken(Promise::ExplicitFailure, format!("no 503 named {shards:?}"));
    }
    if matches!(window.due, Due::WithoutQuorum(_)) {
        verdict
            .notes
            .push(format!("the log's quorum went with {shards:?}, so the other shards could not serve"));
    } else if !was_served {
        verdict
            .broken(Promise::Available, format!("without {shards:?}, no query of other shards was answered"));
    }
}

/// Whether the request's own `timeout` ran out, and was shorter than a fault may hold up any request.
/// One that allows more time is owed the 503.
fn had_too_little_time(read: &Read) -> bool {
    let took_us = read.call.end_us - read.call.start_us;
    read.timeout_us.is_some_and(|timeout_us| timeout_us <= took_us && timeout_us < OUTAGE_MAX_US)
}

fn outage_us(window: &Window, node: NodeId, served: &[Call]) -> u64 {
    let mut times: Vec<u64> = served
        .iter()
        .filter(|call| call.node == node && is_within(window, call))
        .map(|call| call.end_us)
        .collect();
    times.extend([window.start_us, window.end_us]);
    times.sort_unstable();
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
}

fn is_within(window: &Window, call: &Call) -> bool {
    window.start_us <= call.start_us && call.end_us <= window.end_us
}

fn seconds(time_us: u64) -> f64 {
    time_us as f64 / 1e6
}
