# The commit log takes the room that a shard's copy needs

Status: open

Found by: the independent test of the fix for [a Raft snapshot's losses](raft-snapshot-drops-a-zones-entries.md).

**How it showed.** A voter came back to a trimmed log, with 49 MiB of old log and 16 MiB less free than the copy of its shard asks for. It never became ready (P171). Nothing was lost, and the other zones served.

**Cause.** The copy fits only after the old log has gone, and before the leader's retained log has arrived. The leader retains that log for the very replica that cannot use it.
Keeping the replaced segments closes that window: 6 of 7 runs failed, against 0 of 9 before. That fix stays, since its bug was a loss.
The window was never sure. On overloaded cores, the version before that fix failed 2 of 2 runs, where the first try saw the free room as it was at the start.

**Failed attempts.**

1. A copy that found no room removed the replaced segments at once, and measured again. It failed 4 of 4 runs on overloaded cores.
2. [The leader retained no log](../variants/trim-for-a-copy-without-room.patch) for a stranded replica whose node is short of room. The log was still not trimmed in 5 of 6 runs, nor in the patch's simulated test. Why is not known. Next, check whether the node's report names the stranded store, and what the failed copies pin.

**Test.** `tests/known_bugs/alone/replaced-segments-take-a-copys-room.py` shows it. It is not in CI, since it depends on timing, and now and then holds.
