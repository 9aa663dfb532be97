# An old `last-synced` hid damage to the note

Status: fixed, unless nothing of the note's later writes is left

Found by: the tester of [that copy](J25-torn-note-brings-back-a-refused-write.md).

**How it showed.** The copy was two overwrites old, and the note ended in two writes of zeros. A recovery from that voter dropped an acknowledged write, and asked for no `--roll-back`. No kill or power cut makes a copy that old.

**Cause.** The copy took the place of everything behind the note's last intact record.

**Fix.** A crash leaves at most one write behind the copy's record. With more, the copy is ignored.

**What is left.** If the note is gone or cut back too, the files are those of a voter with a current copy that never acknowledged the entry. To doubt them would bring back refused writes, and [stop the cluster](most-voters-lose-both-ends.md), after one fault.

**Tests.** log: `a_copy_vouches_for_no_note_that_has_more_than_one_write_behind_its_record`. `an_old_copy_does_not_pass_for_a_note_that_is_gone` is expected to fail.
