# Overruled entries in an old copy of a segment could still pass for committed

Status: fixed

Found by: a developer who attacked an earlier fix.

**How it showed.** Only in a test, made to break [an earlier fix](overruled-entries-of-a-later-term.md). A segment went back to a copy with an entry that a later leader had overruled. The voter did not apply it,
but named it as part of its history, so that it would have stopped as a folder of another one. A recovery would have taken the entry, which may be a refused write, for committed.

**Cause.** One number said both how far commits are known to have gone, and how far *this log's* entries are committed. The earlier fix lowered it, but not if it was beyond the log's end, nor if the log ended in an earlier term than the note.
And once a start had made the note fit the log, the hint in `log/voter/committed` raised it again.

**Fix.** They are two numbers now (`known_committed` and `confirmed` in `crates/log/src/storage/scan.rs`). Only its own frames confirm a log that lacks the note's last entry, unless it ends in the note's term or damage has cut it short.
The rest is a doubt. A start that makes the note fit such a log removes the hint.

**Cost.** One more field in the reports of `hexad recover`.

**Test.** log: `no_other_witness_vouches_for_overruled_entries_that_have_come_back`. It fails without the fix.

**Attempts to break it.** By somebody else, by reading only. Nothing was found.
