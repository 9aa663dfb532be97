# A power cut while overruled entries were removed looked like a cut note

Status: fixed

Found by: a developer, by reading.

**How it showed.** Two cases were found by reading [the fix for cut notes](cut-note-hides-a-commit.md), and then shown in a simulation. In both, a voter lowered its note to remove entries, and lost power before they were gone.
The report doubted those entries, so `hexad recover` would have demanded `--roll-back`, and then kept writes that had been refused.

**Cause.**

- The note's file was begun again just with the lowered record. Nothing then showed that the entries had once been noted, and unnoted entries in two segments are a sign of a cut.
- The log had been trimmed beyond the noted commit, and the note was lowered to nothing. Entries after a Raft snapshot that the note does not know of are another sign.

**Fix.** A note that is begun again while it is lower than it once was starts with a record of its highest position. And a note is lowered to the trimmed position if that is where the log then ends.
If a leader's Raft snapshot replaces the whole log, the trim's commit is noted first. So both signs stay, and are now true.

**Cost.** At most one more sync of the note when a Raft snapshot is installed.

**Tests.** log: `overruled_entries_are_no_doubt_although_the_note_begins_again_as_they_are_removed` and `overruled_entries_are_no_doubt_although_they_follow_a_trim` cut the power at every write. Both failed before the fix.

**Attempts to break it.** The power was cut at every write of 400 random logs, with changes of leader, Raft snapshots, trims ahead of the note, and notes that were begun again: 46,786 cuts. None that left the note intact gave a doubt.
