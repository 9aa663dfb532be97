# The last write vanished without an error if both the log and its note were cut off

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** With real processes. Two voters took a write that the third missed. On both, the segment was then cut within an earlier entry, and `log/voter/synced` within a record. The cluster answered 200 without the write.
[The earlier fix](note-and-log-end-in-damage.md) knew of this, and had given it up. Two more ways were found by reading, and shown in simulations:

- The log was cut between two entries, and the note ended in several writes of zeros.
- A start found both ends damaged, and was killed after it had replaced the segment and before it had replaced the note. The next start saw a sound log and a torn note, as after a crash.

**Cause.** The damaged bytes were taken as a bound on the lost entries. Of a file that is cut off they are none. And a start removed the evidence before it had noted what that showed.

**Fix.** If the note is lost and the log is seen to be cut, the voter claims that any number of entries may have followed (`UNBOUNDED` in `crates/log/src/storage/scan.rs`). A start writes such a note before it changes a segment.

**What no fix can do.** If the note is cut exactly between two writes, or the log exactly between two entries and after all that the note still shows, the files are those of a power cut, or of damage to one file alone.
They then count as [older copies](../../docs/promises.md#the-faults), which has [an entry of its own](cuts-that-leave-no-trace.md). A note that is gone, or has plainly lost more, [is no longer among them](note-that-is-gone.md).

**Cost.** If most voters have such files, [the log waits for an operator](most-voters-lose-both-ends.md) even if another has everything. Fewer are repaired as before. Such a start writes the note once more.

**Tests.** log: `a_voter_that_lagged_does_not_vouch_for_logs_that_are_cut_off` and `a_start_that_is_cut_short_does_not_forget_that_both_ends_were_damaged`. Both fail without the fix.
The case with real processes now gets a 503. `hexad recover` refuses, and with `--roll-back` it keeps all that the third voter has.

**Attempts to break it.** One by its author succeeded. Once the two had mended their logs from the third's, their files looked sound, and `hexad recover` dropped the write without asking for `--roll-back`.
Its report now names an end that is unknown as damage, which the first test checks too.

Somebody else found two more, by reading. In each, the voter claimed too few lost entries, so a voter that lagged could have vouched for it. Both are fixed, and their tests (log) fail without that:

- The log was cut between two entries, and a start ended after it had set the note aside and before it had replaced it. The next took that file as the explanation of the short log.
  Then only a segment counted as one (`a_start_that_is_cut_short_does_not_forget_a_log_that_was_cut_between_two_entries`).
- A segment that was cut to nothing hid the cut in the one before it (`segments_that_are_cut_to_nothing_do_not_hide_a_cut_in_the_one_before`).

A developer attacking the earlier fix found three more. In each the log was cut between two entries, before the last one that the damaged note still showed, and the voter claimed only what the note showed:

- The note was cut within a record. That passed for a power cut, although beside a log that is cut within an entry it does not. With real processes, the cluster answered 200 without the write, and it now refuses
  (`a_cut_note_is_no_bound_on_a_log_that_was_cut_between_two_entries`).
- An earlier entry was damaged too, and its bytes were taken as the bound (`other_damage_does_not_hide_that_a_log_was_cut_between_two_entries`).
- A segment that had been set aside for the torn write of an earlier power cut was taken as the explanation (`the_torn_write_of_an_earlier_power_cut_does_not_hide_that_a_log_was_cut`).

If the log has no bytes for an entry that the note shows, and the note's end is damaged, the voter now claims that any number of entries may have followed. The three tests (log) fail without that, and each also stops a start at every one of its writes.
The one exception is a sound log beside a segment that was set aside, with only the note's last write torn. A power cut during a repair leaves that, and a first version without the exception failed `a_mending_can_be_cut_short_at_any_write`.
The cost is that a voter makes the same claim if its log alone was cut between two entries, and a power cut tears its note before it has caught up. That stops the log only if most voters are in that state, or empty.
