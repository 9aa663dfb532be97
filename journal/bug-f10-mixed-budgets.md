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

**Cost.** One small node limits the updates of the whole cluster. `Member` and a feed's question each have a new field.

**Test.** memory: `a_large_node_takes_no_write_that_a_small_one_could_not_hold`, which fails on 3cbfda1, and
`a_node_that_returns_with_too_little_memory_for_a_commit_stops_and_says_so`. `F10-mixed-budgets.py` exited with 1 before, and with
0 now.
