# A small revert ran out of its 5 s, once

Status: the likeliest cause is kept from the test. It is not proved, and the system is unchanged

Found by: CI, in `drops_that_fill_their_share_of_memory_do_not_shorten_the_history`.

**How it showed.** The revert of a `DROP` of one triple got a 504, "the commit log did not answer". The node logged no trouble.

**Where its time goes.** We first suspected the 20,000 clears, and the low priority of its reads. Neither costs much:

| the test's cluster | reverts | median, ms | longest, ms |
| --- | --- | --- | --- |
| no added load | 2 | 8 | 8 |
| beside builds and other suites, files in memory | 4,500 | 6 to 13 | 325 |
| the same, on the disk | 4,500 | 14 to 22 | 496 |
| on four full cores, and a file system that processes of idle priority write to | 1,140 | 30 to 44 | 929 |
| the test's very steps, 30 at once on 16 cores | 240 | | 135 |
| each sync delayed by 1.8 s | 1 | | **the same 504, and no trouble in the log** |

Reads that outlast the deadline by 0.2 s get other words, "it took more than 5s". So the time most likely went on the append, which waits for three syncs in a row. A disk counts as sick only once a single call has taken 5 s.
All steps of CI share one disk. We could not make a real one that slow: writing and deleting 2.8 GB did not.

**Change.** No write can be acknowledged sooner than it is synced, so the 504 is right for such a disk. The test is about memory and history, and now keeps its node's files in memory. Its limits and steps are the same.
So do three others that leave a write 3 to 5 s: `drops_are_taken_again_once_the_old_ones_are_forgotten`, `a_tag_outlasts_the_history…` and `J49-held-writers-leave-room.py`.

**Left.** `a_slow_dump_keeps_its_snapshot…` leaves its writes 2 s on the disk. It kills a node, so it was not changed. If the revert fails again in memory, the disk was not the cause.
- **The independent review** found the assertions unchanged, and the limits on time eased. On its advice `a_tag_outlasts_the_history…` and `J49-held-writers-leave-room.py`, which restart or overload nodes, are on disk again.
