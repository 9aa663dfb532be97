# F10: a large node commits writes that the small ones cannot hold

Status: tried

**How it showed.** A voter of 8 GiB took an update of two million triples, and nodes of 128 MiB went to 305 MiB.

**Cause.** A commit was limited only by the budget of the node that took it.

**Fix.** Each member's budget is in the layout, and a node that starts with another registers again. The node that takes a write,
and then the leader, refuse (422) a commit that is too large for the smallest. The terms that a write looks up are limited in the
same way, and a single term by a constant (C13).

**What is left.** A node that restarts with a smaller budget is not refused, and may replay a commit that was made for its old
one.

**Cost.** One small node limits the updates of the whole cluster. `Member` has a new field, on disk and on the wire.

**Test.** memory: `a_large_node_takes_no_write_that_a_small_one_could_not_hold`, which fails on 3cbfda1. `F10-mixed-budgets.py`
exited with 1 before, and with 0 now.
