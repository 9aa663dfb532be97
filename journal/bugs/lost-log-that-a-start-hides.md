# `hexad recover` asked for no `--roll-back`, once voters without their logs had been started

Status: fixed

Found by: a tester of the fix for [a note that is gone](note-that-is-gone.md), on real processes.

**How it showed.** Of three voters, one lagged. One of the two that had the last write lost `log/voter`, and the other lost that or its note. All were started, and the log rightly stopped and named `hexad recover`.
That command then exited with 0 and no warning, and the cluster answered without the write. If the nodes had not been started first, it asked for `--roll-back`.

**Cause.** A start writes a new, intact note into an empty `log/voter`. The recovery took that for the voter's own witness of how far the log went.

**Fix.** The folder's identity already says that it was found without its log, until a quorum has answered the node. While it does, the recovery counts the note as lost (`doubt_about_lost_notes` in `crates/node/src/recovery/plan.rs`).

**What is left.** Once a quorum has answered, the voter counts as one that lags, even before it has caught up.

**A second cause.** The lost notes of one zone were excused if any other zone's were at hand. That could be the zone that lagged, with the write's second holder absent or empty. The tester reported this too, and the independent check
showed it again on ddd9dbb. They are now excused only if every voter of the other zones is at hand with its note (replicas: `the_note_of_a_zone_that_lagged_does_not_excuse_a_lost_one`, which fails without that).
So a recovery from two zones, one of which has lost a note, now needs `--roll-back`, or `--zone` with the other.

**Cost.** A recovery can ask for `--roll-back` without need, if a node lost power just as it was given a vote, and was started again but reached no quorum.

**Test.** replicas: `voters_that_have_lost_their_logs_are_still_a_doubt_after_a_start`, which fails without the fix.

**Attempts to break it.** Another tester's cases of two lost logs, and of a lost log beside a lost note, were refused without `--roll-back`. [A log that is lost while its voter runs](log-lost-while-running.md) still got past this fix.
