# A new bug: a query with hundreds of aggregates takes a node far beyond its budget

Status: fixed

Found by: a developer, by reading.

**How it showed.** A query of 40 KB has 600 aggregates like `SAMPLE(CONCAT(?o, ?o, ?o, ?o, '1'))`, over texts of 10 KB. It took a node of 128 MiB with 256 shards to 132 MiB in one run, and to 672 MiB in another. It needs only the right to read.

**Cause.** A group's texts could outgrow their reservation by 64 KiB before it was raised, but that was counted anew for each aggregate. So every task could hold 64 KiB for each of them without reserving any.
Besides, `GROUP_CONCAT` reserved a value once before it copied it, although a row may stand for thousands, and `SAMPLE` did not reserve it first at all. That was found by reading, and took a node to 90 MiB.

**Fix.** The allowance is for all of a task's aggregates together, and is 32 KiB (`reserved_heap_bytes` in `crates/exec/src/operator/reduce/groups.rs`). An aggregate reserves what it is about to copy, as often as the row occurs.
The query now gets a 422, since its one group has 24 MB, and the node stays under 70 MiB.

**Cost.** None that was measured.

**Test.** memory: `the_texts_of_many_aggregates_are_reserved_together`, in which the node took 617 MiB without the fix.

**Attempts to break it.** Only by its author. Hundreds of `MIN`, `MAX`, `SUM` and `GROUP_CONCAT`, with `DISTINCT`, with and without groups, were sent by one client and by 6 or 24 to nodes of 128 MiB. The peak was 79 MiB.
