# F10: a large node commits writes that the small ones cannot hold

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** A voter of 8 GiB took an update of two million triples, and nodes of 128 MiB went to 305 MiB.

**Cause.** A commit was limited only by the budget of the node that took it.

**Fix.** Each member's budget is in the layout, and a node that starts with another registers again. The node that takes a write,
and then the leader, refuse (422) a commit that is too large for the smallest. The terms that a write looks up are limited in the
same way, and a single term by a constant (C13).

A node that returns with less memory says how large a slice it can hold, is not sent a larger one, and stops with a message that
says what to do. Shards that would together overdraw the memory for memtables by a quarter take turns, and each flushes at once.

Flushes take turns too once their pool is full. Eight writers of 48,400 triples each, to two nodes of 128 MiB with 32 shards, made 16
flushes run at once, and a node peaked at 116 to 153 MiB in six runs (130 in one of 3cbfda1). It now peaked at 98 to 114 MiB in four, and
took about a fifth fewer commits. The machine was busy, and no test of the project measures this.

A voter whose budget is lowered, or a small one that joins, would still get or read whole entries that were made for larger nodes.
So a node does not start if a segment of its log is over a quarter of its budget. A message of entries that is over an eighth is
discarded as it arrives, and the node stops. Both say what to do. A follower also counts the entries that it has just taken when
it decides to drop more, so that its own segments stay below that size.

**Cost.** One small node limits the updates of the whole cluster. A node cannot run with much less memory until the large entries have been
trimmed from the log. `Member` and a feed's question each have a new field.

**Test.** memory: `a_large_node_takes_no_write_that_a_small_one_could_not_hold`, which fails on 3cbfda1, and
`a_node_that_returns_with_too_little_memory_for_a_commit_stops_and_says_so`. `F10-mixed-budgets.py` exited with 1 before, and with
0 now.

**Attempts to break it.** A voter of 4 GiB was restarted with 128 MiB, before and after it had got an entry of 36 MB whose slices
were each small enough. It did not stop. The last paragraph of the fix mends that (memory:
`a_voter_that_returns_with_less_memory_neither_takes_nor_reads_an_entry_that_is_too_large`, which waited in vain without it).

A large node also sent small ones [queries that they could not hold](long-expressions-in-many-tasks.md). Twelve clients that read, sorted or looked up 40 to 100 MB of text through voters of 8 GiB took the nodes of 128 MiB to 104 MiB.
