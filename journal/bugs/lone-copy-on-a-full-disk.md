# A voter that goes on from its note's copy cannot start on a full disk

Status: fixed

Found by: the tester of the fix for [an old copy](old-copy-hides-a-damaged-note.md), which caused it, on real processes.

**How it showed.** All nodes were killed amid a write. The leader's note had lost its last records, and its disk was full. No node answered until it had room.

**Cause.** Its start had to write `log/voter/unwitnessed`, and a cold start waits for every voter.

**A first fix** had the note doubt those entries, since it has its room in advance. A recovery keeps doubted entries, so `--roll-back` could bring back a refused write (P451). And it missed a disk without inodes, as the independent test of the log showed.

**Fix.** The entry is now in a name, `unwitnessed-TERM-INDEX`, which is a hard link to the note's copy. That takes no block and no inode, and has no contents that could be damaged. Just to do without the mark would again let a recovery drop a write unasked.
A full voter can remove overruled entries before it has room for new ones. So the mark also lapses once a sound log has only committed entries.

**What is left.** A start still waits for room if not even [the name of the commit index](voter-out-of-inodes.md) makes room for the mark. It also waits if the copy is old too, or if a cut has freed the note's room. Nothing is lost.

**Tests.** log: `a_leader_that_lost_its_last_records_amid_a_write_starts_on_a_full_disk`. replicas: `a_start_from_the_copy_of_a_note_on_a_full_disk_brings_no_refused_write_back`, which fails with the first fix.
