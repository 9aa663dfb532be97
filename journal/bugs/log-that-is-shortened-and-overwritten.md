# A write vanished without an error if the logs that had it were both shortened and overwritten

Status: fixed

Found by: a developer, by reading, while fixing [the note that is gone](note-that-is-gone.md)

**How it showed.** In a simulation. Two voters took a write that the third missed. On both, its entry was cut off the segment, and the ends of the segment and of `log/voter/synced` were then zeroed.
The two mended their logs from the third's, and the cluster went on without the write.

**Cause.** A log that ended in overwritten bytes [was taken to have its old length](note-and-log-end-in-damage.md). Once another voter's entries filled that length, the voter claimed no further loss.

**Fix.** Nothing shows that such a file was not shortened. Beside a note whose end is damaged, it now counts like [one that is cut off](logs-and-notes-that-are-cut-off.md): the voter claims any number of entries until it has caught up
(`reach_of_lost_records` in `crates/log/src/storage/scan.rs`). No power cut leaves such files, since each of the two is synced before the other is written.

**Cost.** If most voters have the ends of both files overwritten, the log [waits for `hexad recover --roll-back`](most-voters-lose-both-ends.md), even if another voter has everything. It used to repair itself, and
[two tests that demanded this](../replaced-tests.md#overwritten-ends-on-most-voters) are now expected to fail. Fewer such voters are repaired as before. No format changes.

**Tests.** log: `a_voter_that_lagged_does_not_vouch_for_logs_that_are_both_shortened_and_overwritten`, which fails without the fix. `power_cuts_alone_never_leave_the_end_of_a_log_unknown` still passes.

**Attempts to break it.** A tester showed it on real processes, once on each side of the fix. One damaged voter or zone was still repaired, on two, three and six nodes, and 42 runs with random damage held.
