# A note that was cut by whole records could hide a commit, although the log showed the cut

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** The power was cut in 150 simulated runs while a deposed leader came back, and each note was then cut by up to ten whole writes. In 27 cuts of four writes or more, `hexad recover` saw neither the last commit nor a reason for doubt.
Fifteen of them went back to before the deposed leader's entries were replaced. For example, the lost records were these, each as its last entry and its commit index:

| record | last entry | committed | |
| --- | --- | --- | --- |
| kept | 10, old term | 6 | |
| lost | 6, old term | 6 | the note is lowered |
| lost | 7, new term | 6 | |
| lost | 10, new term | 10 | |
| lost | 11, new term | 10 | |
| lost | 11, new term | 11 | the write is acknowledged |

**Cause.** A cut was noticed only if the frames *beyond* the note's last entry had two commit indexes. Here that is one frame, which looks like a batch that a crash left unnoted. But entry 10 has another term than the note says, which no such crash leaves.

**Fix.** The scan now uses three more signs that the note once had a later record (`crates/log/src/storage/scan.rs`). The last two were found by reading the writer, and a random test completed the second:

- An entry that the note covers has been replaced. The note is lowered before that.
- Entries follow a Raft snapshot that the note does not know of. The writer notes the snapshot before it writes any.
- Entries that were never noted are in two segments. A batch is written to one.

All entries are then in doubt, so a recovery keeps them and asks for `--roll-back`. A start keeps the doubt in the note.

**What is left is the same as a power cut.** The same runs now have six such cuts, all of four writes. In one, the note ends with entry 8 and commit 6. It has lost the commits 7 and 8, then entry 9, then commit 9. The frame of entry 9 says that 8 is committed.
A voter that gets entry 9 and commit 8 in one batch, and loses power before it notes them, has the very same files, and has acknowledged nothing beyond 8. Cuts of one to three writes are alike. Keeping entry 9 in that voter would bring back
[refused writes](l1-refused-write-returns.md), so such a note counts as an older copy of the disk.

**Cost.** Each start reads the note, of at most 1 MB, once more. A voter that had lost entries to damage, and crashes while a later leader's take their place, may raise a needless doubt.

**Tests.** log: `a_note_that_is_cut_back_to_before_a_removal_does_not_hide_later_commits`, and `a_cut_note_hides_a_commit_only_if_a_power_cut_leaves_the_very_same_files`. The second cuts the notes of 400 random logs at every record. Whenever that hides
a commit, it builds the log of a voter that only lost power, and demands that all their files are equal, byte for byte. Both fail without the fix.

**Attempts to break it.** The power was cut at every write of 180 random logs, with changes of leader, Raft snapshots and new segments: 12,390 cuts. In 32, the second sign raised a needless doubt, [which is fixed](power-cut-after-a-raft-snapshot.md).
Two narrow cases of a needless doubt were found by reading, and [are fixed too](power-cut-while-overruled-entries-go.md). Both need a power cut while overruled entries are removed: just as the note's file is begun again, if they lie in two segments, or if they directly follow a trim that is ahead of the noted commit.
