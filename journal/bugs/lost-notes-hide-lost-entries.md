# Voters that had lost their notes went on without their last entries

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** `log/voter/synced` was emptied or cut on most voters, and the last entry was damaged too. The voters went on without that write and used its number again, once even though one of them had it intact, behind
a hole. And `hexad recover` claimed to keep everything although notes and last entries were gone, or a voter's whole log.

**Cause.** Only the note told damage from an unfinished write, and a lost note was read as one that claims nothing.

**Fix.** If a note has lost more than a crash can take from it, everything in the segments counts as synced, and so does one more entry if they end in damage (`crates/log/src/storage/scan.rs`). The voters then mend their logs, or stop.
A recovery has a doubt if voters' notes are lost, unless those are of one zone and another zone's note is at hand.

With the notes and every manifest of a shard lost, a recovery also dropped the last entries, in case they were a deposed leader's. They may have been acknowledged, so they are now kept, [as elsewhere](l1-refused-write-returns.md).

**Attempts to break it.** The power was cut at random while nodes joined, a vote moved, or a voter caught up. In 19 of 500 runs a zone then needed `--roll-back`, because a note's last write was cut short.
More rarely, a node had been given a vote and had yet to begin its log. Neither is a doubt now: a note may lack its last write if the log is sound and no more than one job ahead, and a node has never voted if it has its
layout, but no `log/incarnations` and no voter's files (replicas: the tests in `notes`). A former voter that gets its vote back [no longer raises it either](needless-doubts-about-a-log.md).

Both exceptions went too far, and let a recovery drop an acknowledged write without `--roll-back`:

- A note was cut by 57 to 111 bytes, into the record of the last commit. Entries beyond the last whole record are now kept, as a doubt. That costs a `--roll-back` after a power cut that leaves the same bytes,
  if the log has such entries (replicas: `a_note_that_is_cut_within_its_last_record_does_not_hide_an_acknowledged_write`).
- `log/voter` and `log/incarnations` were both removed. A founding voter is no longer taken for one that has yet to begin (replicas: `a_founding_voter_without_its_log_and_its_incarnation_is_a_doubt`).
  One that got its vote later still is, since a crash leaves the same files. It then counts as an older copy, as does a note that has lost exactly its last write.

Later the power was cut in 150 runs while a deposed leader came back. Of the 450 folders, four needed `--roll-back`, each with a note that was torn by the crash. The notes of the sound folders were then cut by 16 lengths, up to ten writes.
A cut into the first copy of a record always left the last commit or a doubt. A cut by whole records could hide the last commit: often for up to three writes, which is one batch, and rarely for four or five.
Some of the deeper cuts [were a bug](cut-note-hides-a-commit.md). The others leave the same files as a power cut, and count as the older copies that are described above.

**What no fix can do.** If the entries are gone from every log without a trace, no copy is left. Notes that were cut back as well make the disks older copies.

**Cost.** Such recoveries need `--roll-back`, even if nothing turns out to be lost.

**Tests.** replicas: `voters_that_have_lost_their_notes_do_not_go_on_without_a_damaged_last_entry`, `logs_that_look_whole_but_have_no_notes_are_a_doubt`, `a_shard_that_has_lost_every_manifest_is_recovered_if_the_log_holds_all_of_it`.
One test [changed](../replaced-tests.md).
