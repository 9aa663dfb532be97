# P6: a voter whose note was gone took a short log for a whole one, and an acknowledged write vanished

Status: fixed

Found by: the independent check of the promises, on real processes

**How it showed.** Of three voters, one lagged. On one of the two that had the last write, `log/voter/synced` was gone and the segment was cut to 0 bytes. On the other, both files were cut off.
The cluster answered 200 without the write. It was also seen on six nodes. A developer then showed the same, with real processes, if both holders had no note, and their segments were removed, or cut between two entries, or removed with the Raft snapshot.

**Cause.** A voter without its note claimed a loss only if its log *showed* damage, and a log that has lost whole entries shows none. So it counted as a sound voter that had never had the write,
and with the one that lagged it outvoted the one that did claim a loss. This is a variant of [A10](a10-last-entry-after-a-power-cut.md) and of [the cut-off ends](logs-and-notes-that-are-cut-off.md).

A second cause was found by reading. A claim has a term, which came from the ballot. If that file was lost too, the claim could look older than the log of the voter that lagged, and was ignored.

**Fix.** The question is now whether the note has lost more than a power cut can take, however the log looks (`look_for_witness_of_end` in `crates/log/src/storage/scan.rs`). It has if:

- no record of it is intact, and the folder holds any file of a log. The note is the first file that a voter writes, and its first write is atomic;
- its last two writes are damaged, or its last is and the log holds entries that needed further records;
- its last write is damaged, or it lacks such records, beside a last segment of 0 bytes.

The voter then claims any number of entries, of any term, until it has caught up. A start writes that into a new note before it changes a segment. A log whose end was overwritten was at first still bounded by its length,
which was [a bug of its own](log-that-is-shortened-and-overwritten.md). A start also replaces a note whose last write is garbled, where it used to append, so that two power cuts do not add up to damage.

The same work showed that a note which is cut back to its very first write passed for a power cut beside the first entries of a log. That is now a doubt, as it was for every later Raft snapshot.

**What is left.** A note that is cut exactly between two writes, or within one that could have been its last, beside a log that is cut to match, is [an older copy](cuts-that-leave-no-trace.md).

**Cost.** If most voters lose their notes at once, the log now [waits for `hexad recover`](most-voters-lose-both-ends.md), even if their logs are whole. It used to go on. A lone voter without its note refuses to start.
Fewer such voters are repaired without an operator. No format changes.

**Tests.** All are in the log crate.

- `no_damage_to_a_voters_files_makes_it_forget_how_far_its_log_went` combines seven states each of the note and the segment with five each of the ballot and the Raft snapshot, and in a part of those stops a start at each of its writes.
  It leaves out an empty folder, and a note that is cut between two writes beside a damaged segment. It fails without the fix.
- `a_voter_that_lagged_does_not_vouch_for_short_logs_whose_notes_are_gone` is the case itself, and fails without the fix.
- `power_cuts_alone_never_leave_the_end_of_a_log_unknown`, `two_power_cuts_that_each_garble_the_note_are_not_taken_for_damage` and `voters_that_lose_their_notes_one_after_another_are_repaired` check that it does not wait without need.

The four cases with real processes, on three nodes, now get an error in place of an answer, and `hexad recover` asks for `--roll-back`.

**Attempts to break it.** A tester made 72 runs with random damage on one to six nodes. One showed [a bug in `hexad recover`](lost-log-that-a-start-hides.md), and the others held, four of them after a mistake in the script had been mended. Kills at the founding and replaced disks made no cluster wait. A lone voter without its note refuses to start, and `hexad recover --roll-back` then keeps everything. By reading, the tester also found [a claim that was dropped too early](claim-dropped-during-a-repair.md).
