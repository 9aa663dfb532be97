# An old `last-synced` hid damage to the note

Status: fixed

Found by: the tester of [that copy](J25-torn-note-brings-back-a-refused-write.md).

**How it showed.** The copy was two overwrites old, and the note ended in two writes of zeros. A recovery from that voter dropped an acknowledged write, and asked for no `--roll-back`. No kill or power cut makes a copy that old.

**Cause.** The copy took the place of everything behind the note's last intact record.

**Fix.** A crash leaves at most one write behind the copy's record. With more, the copy is ignored.

**The same if the note was gone, or cut back too.** Nothing in the note then shows the copy's age. But no crash leaves the copy ahead of the note, so that state is known to be damage.

| the log | what happens now |
| --- | --- |
| has only entries that the copy calls committed | Nothing can be dropped, so the copy is trusted. |
| goes beyond the copy's last entry | The copy is probably old. A recovery keeps all entries, and needs `--roll-back`. |
| ends with the copy's last entry, which it does not call committed | These are also the files of a deposed leader with a refused write. A recovery leaves the entries out, but counts the note as lost, and so needs `--roll-back` unless the other zones' notes are at hand. |

A start writes a new note, which would hide the third case. So it first saves that entry's number in `log/voter/unwitnessed`. The file lapses once the entry is committed, so no voter has to remove it.

**Rejected.** To ignore such a copy would bring back refused writes, and [stop the cluster](most-voters-lose-both-ends.md), after one fault.

**Cost.** A voter that has lost its note amid a write has no sound log for a recovery until it has caught up. Without room for that file it [doubts the entries](lone-copy-on-a-full-disk.md). If its log is cut back to match the old copy, the folder is [an old disk](cuts-that-leave-no-trace.md).

**Tests.** log: `a_copy_vouches_for_no_note_that_has_more_than_one_write_behind_its_record`. replicas: `an_old_copy_of_a_lost_note_lets_no_recovery_drop_a_write_unasked`, which fails without the fix, and
`a_voter_that_went_on_from_the_copy_of_its_note_is_no_doubt_once_it_has_caught_up`. They replace the expected failure `an_old_copy_does_not_pass_for_a_note_that_is_gone`. That asked for a verdict from the copy alone, without a log, and so could never pass beside the tests of a current copy.
