# F10: a large node commits writes that the small ones cannot hold

Status: tried

**How it showed.** A voter of 8 GiB took an update of two million triples, and nodes of 128 MiB went to 305 MiB.

**Cause.** A commit was limited only by the budget of the node that took it.

**Fix.** Each member's budget is in the layout, and a node that starts with another registers again. The node that takes a write,
and then the leader, refuse (422) a commit that is too large for the smallest. The terms that a write looks up are limited in the
same way, and a single term by a constant (C13).

A node that returns with less memory says how large a slice it can hold, is not sent a larger one, and stops with a message that
says what to do. Shards that would together overdraw the memory for memtables twice over take turns, and each flushes at once.

**What is left.** A voter whose own budget is lowered still gets, or reads from its disk, the whole entries that were made before.
If one of them is large, it can pass its budget for that moment.

Nodes of 128 MiB with 32 shards each are at their limit under a stream of the largest commits that they allow. In four runs of a
build for development on a busy machine, with eight writers of 48,400 triples each, they peaked at 115 to 153 MiB; 3cbfda1 took 130
in one. Making flushes take turns, which two of those runs did, did not lower that and was dropped. With two shards the peak was 102 MiB.

**Cost.** One small node limits the updates of the whole cluster. `Member` and a feed's question each have a new field.

**Test.** memory: `a_large_node_takes_no_write_that_a_small_one_could_not_hold`, which fails on 3cbfda1, and
`a_node_that_returns_with_too_little_memory_for_a_commit_stops_and_says_so`. `F10-mixed-budgets.py` exited with 1 before, and with
0 now.
