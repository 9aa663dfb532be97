# A voter that goes on from its note's copy cannot start on a full disk

Status: fixed

Found by: the tester of the fix for [an old copy](old-copy-hides-a-damaged-note.md), which caused it, on real processes.

**How it showed.** All nodes were killed amid a write. The leader's note had lost its last records, and its disk was full. No node answered until it had room.

**Cause.** Its start had to write `log/voter/unwitnessed`, and a cold start waits for every voter.

**Fix.** Without room for that file, the note doubts those entries. It has its room in advance. Just to do without the file would again let a recovery drop a write unasked.

**Cost.** Until those entries are committed or overruled, a recovery from that voter alone needs `--roll-back` and keeps them, even a write that was refused.

**Test.** log: `a_leader_that_lost_its_last_records_amid_a_write_starts_on_a_full_disk`. The tester's script fails without the fix and holds with it.
