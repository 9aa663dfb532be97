# Voters that were out of inodes stopped all writes

Status: fixed

Found by: the independent test of the fix for [a start without inodes](voter-out-of-inodes.md), which caused it. No release has it.

**How it showed.** Two of three voters had bytes but no inodes, or one had while another was down. Every write got a 503 that the commit log's disk is full. Earlier versions went on.

**Cause.** Such a disk counted as having no free bytes at all. So the log held no room for entries, although its last segment can grow without an inode.

**Fix.** `free_bytes` counts bytes again. The log asks for `free_bytes_for_new_files` where it has a way round a new file: at its start, for the note and its copy, and for the files of keys.

**Undone in part.** It first did so for the next segment too. Its independent test showed that the last segment then grew without bound, and a start refuses one of over a quarter of `memory`, so the cluster stayed down. Writes now stop at the segment's end, as in 0.2.0.
`alone/voters-restart-after-lacking-inodes.py` failed before that, and holds.

**Test.** `tests/known_bugs/alone/most-voters-out-of-inodes.py`, which fails without the fix. It is not in CI, since its writes have a time limit.
