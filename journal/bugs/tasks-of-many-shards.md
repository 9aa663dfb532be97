# A new bug: the tasks of a node with many shards take it beyond its budget

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** One sort of 100,000 triples took a node of 128 MiB with 256 shards to 186 MiB, and four at once to 205 MiB. In a storm of queries, updates and
restarts, three such nodes reached 203 to 214 MiB. With 128 shards one sort took 107 MiB.

**Cause.** Two things that nobody counted.

- A task that needs text, or ships rows, calls every shard at once. A call is a future and a spawned task of a few kilobytes, and 256 tasks made tens of thousands.
- A task reserved nothing until it had a core and a snapshot. On a node that had just restarted, 2,200 waited for their replicas to catch up. That took it to
  129 and 140 MiB with only the first cause mended.

**Fix.** A node's tasks share an allowance of calls, as large as a quarter of the memory for queries. A task that finds it taken makes four calls at a time, so none waits for
another (`crates/exec/src/worker/calls.rs`). Each task reserves its own state from the memory for queries before it is queued, and is refused if there is none.
The sort now takes 89 MiB, and the storm 112 MiB.

**Cost.** A small node with hundreds of shards gives 429s sooner: of 64 counts that began together on the node above, 26 were refused, where all used to be answered. When the allowance
is taken, a task needs more round trips. No format or message changed.

**Tests.** memory: `a_sort_over_many_shards_of_one_node_stays_within_its_budget`. It depends on how many threads are at work whether it shows the bug: with two, the old code passed.
exec: `tasks_that_wait_for_a_replica_are_refused_once_they_fill_the_memory_for_queries`, which fails if a task is charged nothing.

**Attempts to break it.** [One succeeded](a-stage-crowds-itself-out.md): a lone query was refused for its own tasks. The allowance cannot deadlock, since nobody waits for a permit.
Six nodes of 128 MiB with 256 shards answered joins, sorts and look-ups while exports went unread, and a node in the entry node's zone or in another was frozen or cut off for 5 s.
With 7 clients no kind of query stopped for more than 0.35 s, and with 15, of whom some got a 429, for no more than 0.45 s. No answer was wrong, and after the run with 7 every node's memory for queries was back at 0.5 MB.
Other queries' tasks counted as overhead, like their scans, so beside a flood a query that held over 45% of that memory could get a 422 where a 429 was right. That is [fixed too](a-stage-crowds-itself-out.md).
