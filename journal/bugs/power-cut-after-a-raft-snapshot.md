# A power cut just after a Raft snapshot looked like a cut note

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** In a simulation, a voter's writer got a Raft snapshot and the entries after it in one batch, and lost power before it had noted them. The report for a recovery doubted those entries, although the note was intact.
`hexad recover` could then ask for `--roll-back` without need. It came with [the fix for cut notes](cut-note-hides-a-commit.md).

**Cause.** The scan takes entries after an unnoted Raft snapshot for a sign of a cut note, on the ground that a leader waits for the snapshot to be synced. It does not: it goes on once it has sent the snapshot. If the voter's writer is busy, both join one batch.

**Fix.** The writer notes the snapshot's commit before it writes entries of the same batch, as it does if they come in two. So the sign stays, and is now true.

**Cost.** One more sync of the note in such a batch.

**Test.** log: `a_power_cut_that_leaves_the_note_intact_is_no_doubt` cuts the power at every write of 48 random logs. It fails without the fix.

**Attempts to break it.** By reading, for a crash or a failed write between any two steps of such a batch, and for a batch that is tried again. Nothing was found.
