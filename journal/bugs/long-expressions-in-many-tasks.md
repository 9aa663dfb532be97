# A new bug: a long expression is copied for the task of every shard

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** One query with a filter of 5 MB took a node of 128 MiB with 256 shards to 924 MiB. An `IN` of 30,000 numbers took it to 175 MiB, and one of 15,000 took four such nodes to 164 MiB.
Sent to a voter of 8 GiB, long filters took the nodes of 128 MiB beside it to 354 MiB. A query of 11 KB that computes a text of 3 MB took a node to 376 MiB. All of this needs only the right to read.

**Cause.** [F8](f8-from-copies.md) moved the lists of graphs out of the operators, but the rest of an operator can be as long, and a node may have hundreds of tasks waiting at once. None of these was reserved:

- Each evaluator cloned its expression, and so did each slice of a task.
- Each task that came over the network had its own copy of the pipeline, which only the sender's budget bounded.
- Computed terms waited for their ids, on the node that made them and on the one that numbers them. A long sort key or argument of an aggregate was held across a pause, and so were thousands of sort keys' evaluators.

**Fix.** An evaluator borrows its expression. A task reserves its copy as soon as its message is decoded, and a stage starts only as many tasks as the smallest node has room for, judging by the size of their operators
(`large_tasks_at_once` in `crates/exec/src/worker/calls.rs`). If that node could not hold even one copy, the query gets a 422. A task with over 256 KiB of operators is not cut into slices, and a cyclic join has no more
branches than a union may. Waiting terms are reserved, and short ones are numbered sooner if there is no room. The filters above are now answered, in 78 MiB or less, except the largest ones from the voter, which get that 422.

**Cost.** A query with megabytes of expressions runs on fewer shards at a time. One step may send another node about 7 MB of them if the smallest has 128 MiB. Many long computed values at once get a 422 or a 429.
Every stage walks its operators once for each message, to learn their size. Not timed. No format or message changed.

**Tests.** The four in `tests/tests/memory/expressions.rs`. Three fail on 51750b2. Whether `long_values_that_wait_for_their_ids_are_reserved` shows its bug depends on how many tasks happen to wait together: it failed in three runs of five there. It later showed [another bug](long-values-near-the-budget.md).

**Attempts to break it.** Others found that long values still took a node to 250 MiB, which is [that other bug](long-values-near-the-budget.md). Before that, thousands of sort keys, filters, regular expressions and aggregates, and long separators, bases, stored texts and grouping keys, were each sent by its author to a node of 128 MiB with 256 shards. It peaked at 91 MiB.
