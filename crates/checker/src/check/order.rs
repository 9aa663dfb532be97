//! Commit numbers must agree with real time: whatever begins after a reply has come is ordered after it.

use super::{History, Verdict};
use crate::history::Promise;

/// The highest commit that clients had been told of, by each moment.
struct Told(Vec<(u64, u64)>);

impl Told {
    fn new(replies: impl Iterator<Item = (u64, u64)>) -> Self {
        let mut replies: Vec<_> = replies.collect();
        replies.sort_unstable();
        let mut highest = 0;
        for (_, commit) in &mut replies {
            highest = highest.max(*commit);
            *commit = highest;
        }
        Self(replies)
    }

    fn before(&self, time_us: u64) -> u64 {
        self.0[..self.0.partition_point(|&(end_us, _)| end_us < time_us)].last().map_or(0, |told| told.1)
    }
}

pub fn check(history: &History, verdict: &mut Verdict) {
    let written = Told::new(history.acknowledgements().map(|(write, commit)| (write.call.end_us, commit)));
    let seen = Told::new(history.answers().map(|(read, answer)| (read.call.end_us, answer.commit)));

    for (read, answer) in history.answers() {
        let (written, seen) = (written.before(read.call.start_us), seen.before(read.call.start_us));
        if answer.commit < written.max(seen) {
            let evidence = format!(
                "{:?} read commit {} after {written} was acknowledged and {seen} was read: {:?}",
                read.question, answer.commit, read.call
            );
            verdict.broken(Promise::Snapshot, evidence);
        }
    }

    for (change, fate) in &history.fates {
        let (Some(commit), Some(from_us)) = (fate.commit, fate.possible_from_us) else { continue };
        let known = written.before(from_us).max(seen.before(from_us));
        if commit <= known {
            let evidence =
                format!("{change:?}, sent at {from_us} us when {known} was known, is commit {commit}");
            verdict.broken(Promise::Serializable, evidence);
        }
    }
}
