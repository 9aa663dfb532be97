# A new bug: a stage with thousands of tasks is refused for its own sake, or breaks the budget

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** Once [tasks reserved their state](tasks-of-many-shards.md), an idle node of 128 MiB with 256 shards answered every `UNION` of 16 arms over 4,000 triples with a 429, and an update with that pattern with a 422.
So it did with 64 shards and 200 arms. Before that change it had answered them, but took up to 264 MiB. Forty unions of 64 arms at once still took it to 157 MiB, and with 4,096 shards one took 153 MiB.

**Cause.** A stage has a task for each shard and each of up to 65 branches. All were started at once, and the lists of them on the entry node were not counted.

**Fix.** The coordinator and the heads start only as many tasks as a node like theirs has room for, and another whenever one ends (`tasks_at_once` in `crates/exec/src/worker/calls.rs`). No task waits for another of its stage.
The lists are reserved, and a stage has fewer branches if there are many shards and little memory. Each of these queries is now answered when it is alone. The forty took 73 MiB, and four on 4,096 shards 93 MiB.

**Cost.** With 128 MiB, a stage has about 400 tasks under way on a node, and fewer than 64 branches from 60 shards on. Such a union takes more stages. When many begin together, nearly all get a 429, as they did before.
No format or message changed.

**Test.** memory: `a_union_of_many_arms_over_many_shards_of_one_node_is_answered_within_its_budget`.

**Attempts to break it.** Two succeeded, and both are fixed. Somebody else then found that a task's charge [left out its operators](long-expressions-in-many-tasks.md).

- *Nested unions were refused on an idle node.* Each union reserved 512 bytes for every shard and every arm that it kept, even for an arm that needs one shard. With 128 MiB, 20 levels of 14 look-ups got a 422 on 256 shards,
  and 20 levels of 3 on 1,024. Commit 3cbfda1 answered both. A union now reserves what its lists of sources take, and the tasks are reserved when the stage runs. Both are answered, and so are 20 levels of 3 scans on 1,024 shards,
  in 94 MiB (3cbfda1 took 894). Test: memory, `nested_unions_of_small_arms_are_not_refused_for_the_number_of_shards`.
- *A 422 where a 429 was right.* A `GROUP_CONCAT` of 4 MiB, which is answered alone, got a 422 in 2 of about 300 tries beside 24 clients on 256 shards. Their tasks counted as overhead, which is held against any large query.
  A task's state now counts against its own query alone (`Share::try_charge_task`). There was no 422 in 291 tries, which by itself proves little: the unit test `tasks_that_wait_for_a_replica_are_refused_once_they_fill_the_memory_for_queries`
  now checks who is blamed. Its first new assertion fails if tasks count as overhead again, and its second if they count against no query. The buffers of other queries' scans still count as overhead, as they did in 3cbfda1.
- *Wrong answers.* Random queries and updates had unions of up to 20 arms, nested and with `OPTIONAL`, `EXISTS`, `MINUS`, paths, graphs, `DISTINCT`, `LIMIT`, `ORDER BY` and aggregates. They were compared with 3cbfda1 on one shard.
  All 3,534 answers were the same: 1,420 on 256 shards, 1,389 on 256 shards of three nodes, 330 on 1,024 (all with 128 MiB), and 395 on 1,024 with 1 GiB. So were 260 more after the two fixes.
  The cores were shared and very busy, and 1,378 other requests got a 429 for having found no core. None was refused for memory.
- *Deadlock.* By reading, a task waits only for rows of earlier stages, and the turns belong to the future that runs the stage, so they end with it. On three nodes with 256 shards, no task was left after three hang-ups and three timeouts
  in a union of 64 arms. With either other node stopped 0.1 s into it, the answer was whole.

**A failed run.** `a_sort_over_many_shards_of_one_node_stays_within_its_budget` failed once with these fixes, on four cores that it shared with two suites and two flooded nodes. Its query got a 503, since one replica had "not yet applied"
the last update in time. The fixes do not touch that path. Six at once on two cores, it then passed 6 times of 6 with the fixes and 6 of 6 without. The test is unchanged. Why the node did not count as merely outrun, which gives a 429, is not known.
