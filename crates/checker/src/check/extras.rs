//! What the clients of `--also` record beside reads and writes: copies, deadlines, late keys and tries at doors.
//! Each that ran at all must have done enough to mean something.

use std::collections::BTreeMap;

use super::{History, KEY_LIFE_US, Verdict};
use crate::history::{Bearer, Change, Copy, Due, Event, Failure, Means, Promise};

/// For the network and the scheduler, with `timed`.
const OVERTIME_MAX_US: u64 = 1_000_000;
/// On any machine.
const OVERTIME_UNTIMED_MAX_US: u64 = 25_000_000;
const LATE_US: u64 = KEY_LIFE_US - 60_000_000;

pub fn check(history: &History, events: &[Event], timed: bool, verdict: &mut Verdict) {
    check_copies(history, events, verdict);
    check_deadlines(events, timed, verdict);
    check_late_keys(history, verdict);
    check_access(history, events, verdict);
}

/// Their contents are among the history's answers.
fn check_copies(history: &History, events: &[Event], verdict: &mut Verdict) {
    let copies: Vec<_> = events
        .iter()
        .filter_map(|event| if let Event::Copy(copy) = event { Some(copy) } else { None })
        .collect();
    for copy in copies.iter().filter(|copy| matches!(copy.parts, Err(Failure::Malformed(_)))) {
        verdict.broken(Promise::Exact, format!("{copy:?}"));
    }
    for means in [Means::Dump, Means::Backup].into_iter().filter(|_| !copies.is_empty()) {
        let (whole, failed): (Vec<&Copy>, Vec<_>) =
            copies.iter().copied().filter(|copy| copy.means == means).partition(|copy| copy.parts.is_ok());
        let struck = whole.iter().filter(|copy| history.meets_a_fault(copy.call)).count();
        let what = format!(
            "{means:?}: {} checked, of which {struck} were under way as a fault began; {} failed and said so",
            whole.len(),
            failed.len()
        );
        verdict.require(what, !whole.is_empty());
    }
}

fn check_deadlines(events: &[Event], timed: bool, verdict: &mut Verdict) {
    let allowed_us = if timed { OVERTIME_MAX_US } else { OVERTIME_UNTIMED_MAX_US };
    let (mut count, mut excused, mut timed_out, mut worst_us) = (0, 0, 0, 0);
    for event in events {
        let Event::Deadline(deadline) = event else { continue };
        let overtime_us = (deadline.call.end_us - deadline.call.start_us).saturating_sub(deadline.timeout_us);
        count += 1;
        if !deadline.had_pulse {
            excused += usize::from(overtime_us > allowed_us);
            continue;
        }
        timed_out += usize::from(deadline.timed_out);
        worst_us = worst_us.max(overtime_us);
        if overtime_us > allowed_us {
            verdict.broken(Promise::Timeout, format!("{overtime_us} us over: {deadline:?}"));
        }
    }
    if count > 0 {
        let what = format!(
            "{count} requests timed: {timed_out} got a 504, {} ms over at worst; {excused} more were late at nodes with no pulse",
            worst_us / 1000
        );
        verdict.require(what, timed_out > 0);
    }
}

/// Their commits are compared with all the other keys'.
fn check_late_keys(history: &History, verdict: &mut Verdict) {
    let notes = history.acknowledgements().filter(|(write, _)| matches!(write.change, Change::Note { .. }));
    let (mut count, mut late) = (0, 0);
    for (write, _) in notes {
        let first_us = history.fates[&write.change].possible_from_us.unwrap_or_default();
        count += 1;
        late += usize::from(
            first_us + LATE_US < write.call.start_us && write.call.end_us < first_us + KEY_LIFE_US,
        );
    }
    if count > 0 {
        verdict.require(format!("{late} keys were acknowledged again in their tenth minute"), late > 0);
    }
}

fn check_access(history: &History, events: &[Event], verdict: &mut Verdict) {
    let mut counts = BTreeMap::<Bearer, [u64; 2]>::new();
    for event in events {
        let Event::Access(access) = event else { continue };
        let count = counts.entry(access.bearer).or_default();
        // Another cluster's node goes by its own tokens.
        let is_of_another_cluster = history.windows.iter().any(|window| {
            window.due == Due::Shunned
                && window.struck.contains(&access.call.node)
                && window.start_us <= access.call.end_us
                && access.call.start_us <= window.end_us
        });
        let Some(opened) = access.opened.filter(|_| !is_of_another_cluster) else { continue };
        count[usize::from(opened)] += 1;
        if opened != access.bearer.may_open(access.door) {
            verdict.broken(Promise::Access, format!("{access:?}"));
        }
    }
    if !counts.is_empty() {
        let has = |opened: bool| counts.values().any(|count| count[usize::from(opened)] > 0);
        verdict.require(format!("doors [shut, opened]: {counts:?}"), has(true) && has(false));
    }
}
