# A new bug: a stage with thousands of tasks is refused for its own sake, or breaks the budget

Status: fixed

**How it showed.** Once [tasks reserved their state](bug-tasks-of-many-shards.md), an idle node of 128 MiB with 256 shards answered every `UNION` of 16 arms over 4,000 triples with a 429, and an update with that pattern with a 422.
So it did with 64 shards and 200 arms. Before that change it had answered them, but took up to 264 MiB. Forty unions of 64 arms at once still took it to 157 MiB, and with 4,096 shards one took 153 MiB.

**Cause.** A stage has a task for each shard and each of up to 65 branches. All were started at once, and the lists of them on the entry node were not counted.

**Fix.** The coordinator and the heads start only as many tasks as a node like theirs has room for, and another whenever one ends (`tasks_at_once` in `crates/exec/src/worker/calls.rs`). No task waits for another of its stage.
The lists are reserved, and a stage has fewer branches if there are many shards and little memory. Each of these queries is now answered when it is alone. The forty took 73 MiB, and four on 4,096 shards 93 MiB.

**Cost.** With 128 MiB, a stage has about 400 tasks under way on a node, and fewer than 64 branches from 60 shards on. Such a union takes more stages. When many begin together, nearly all get a 429, as they did before.
No format or message changed.

**Test.** memory: `a_union_of_many_arms_over_many_shards_of_one_node_is_answered_within_its_budget`. Nobody else has tried to break this fix yet.
