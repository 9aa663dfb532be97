# A voter with a torn segment cannot start on a full disk

Status: fixed after version 0.3.0, [with its relatives](DK7-one-file-keeps-a-cluster-down.md)

Found by: the tester of the fix for a torn note on a full disk, on real processes.

**How it showed.** All nodes are killed. One voter has a part of a frame at the end of its segment, and a full disk. No node answers until it has room, and the 503 does not mention the disk. Nothing is lost.

**Cause,** by reading. The segment is set aside under a second name, and must stay as it is. So the start writes the ballot, the segment and the note as new files. A cold start waits for every voter.

**No fix was tried at first.** To cut the segment in place would destroy bytes that may be a damaged entry, which a start otherwise never does.

**Test.** [torn-segment-on-a-full-disk.py](../../tests/known_bugs/fixed/torn-segment-on-a-full-disk.py), which must now pass.
