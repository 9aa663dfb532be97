# A voter with a torn segment cannot start on a full disk

Status: open

Found by: the tester of the fix for a torn note on a full disk, on real processes.

**How it showed.** All nodes are killed. One voter has a part of a frame at the end of its segment, and a full disk. No node answers until it has room, and the 503 does not mention the disk. Nothing is lost.

**Cause,** by reading. The segment is set aside under a second name, and must stay as it is. So the start writes the ballot, the segment and the note as new files. A cold start waits for every voter.

**No fix was tried.** To cut the segment in place would destroy bytes that may be a damaged entry, which a start otherwise never does.

**Test.** [torn-segment-on-a-full-disk.py](../../tests/known_bugs/torn-segment-on-a-full-disk.py), which is expected to fail.
