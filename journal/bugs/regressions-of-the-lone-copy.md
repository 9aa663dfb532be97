# Three regressions of the rules for a note's lone copy

Status: fixed

Found by: the tester of the fixes for [an old copy](old-copy-hides-a-damaged-note.md) and [an unreadable note](copy-does-not-replace-an-unreadable-note.md), on real processes.

| how it showed | cause | fix | test in log |
| --- | --- | --- | --- |
| After a plain kill, a recovery demanded `--roll-back`, and brought back a refused write. | The note had just begun again, and the copy had yet to be removed. It passed for the newer of the two, which no crash was thought to allow. | A new note begins with the copy's record. To remove the copy first would lose the only witness if the new note then found no room. | `no_kill_leaves_a_note_that_begins_again_resting_on_its_copy` |
| A voter whose note could not be opened was never rebuilt. | The copy hid the error from the scan, but the file was still opened to append to. | It is set aside, and not opened. | `a_note_that_cannot_be_read_is_set_aside_before_its_copy_replaces_it` |
| A voter that had caught up still counted as without a note. | `unwitnessed` held only a number, and many entries had been overruled by fewer. | It has the term too. | `a_deposed_leader_that_lost_its_note_has_one_again_once_its_many_entries_are_overruled` |

**Cost.** To replace an unreadable note takes room.

The tester's three scripts failed before the fixes. The three tests were not run without them.
