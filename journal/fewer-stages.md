# Fewer stages and fewer rows

## The problem

The planner and the operators had been shaped by eleven queries. We read `explain=analyze` for the costliest templates of four seeds of the
[varied mix](varied-mix.md), and for 32 queries of our own, and asked of each what the least work would be. Hardly any was slow because of its join order.
They took stages that moved nothing useful, or completed rows that were thrown away next. A stage costs 0.1 to 0.3 ms of CPU on two shards, as much as a thousand seeks.

The machine was so busy that equal runs differed by a factor of three. So the evidence here is mostly stages and rows, which repeat exactly.

## What changed

The graph has 30 million triples, on six nodes with two shards.

| cause | change | example: before, after |
| --- | --- | --- |
| A filter waited for the end of its group, and the rows came back to a shard that they had passed. | `OPTIONAL`, `EXISTS` and `MINUS` are [pushed down](../crates/exec/src/planner/pushdown.rs) to where the rows are. | the compound star: 3 stages, 2 |
| Keys were stored, made distinct elsewhere, and then sent to their shard. | The stage that stores the rows takes them there. A few rows are not stored, but found twice. | the keys of a closure: 3 stages, 1 or none |
| Each arm of a `UNION` had its own stages and tasks. | Triples that both arms have are matched once. Arms that are [stars](../crates/exec/src/planner/star.rs) run in one task. | two restrictions on one hop: 3 stages, none |
| `?a != ?b` fetched text unless one side stood as a subject. | The ids decide whenever either is an IRI, a column at a time. | 15.1 ms of CPU, 5.1 |
| Top-k completed every row, and built its sort key. | Rows go on [best first](../crates/exec/src/operator/top/best_first.rs), and the rest are dropped once k have come through. | the newest 20 of about 120,000 papers: 58 ms of CPU, 22 |
| `EXISTS` always started from the outer rows. | A far smaller inner pattern goes first. | 284,630 rows tested, 9 |
| A range was a scan. | It is a [seek](../crates/exec/src/planner/range.rs), if a count on the nearest shard shows that it is narrow. | 284,630 masses read; 16 ms, 4 |
| `a/rdfs:subClassOf*` expected an average class, and shipped a hub's 474,000 members to test 2,800 keys. | Hubs among keys that the coordinator holds are counted, and the group is planned again. | 474,386 rows shipped, 2,765 |
| A filter on text was free to the planner, which once searched every label to save a hop. | It costs 300 ns a term, and waits for cheaper steps that remove rows. | it now walks forward, which is not faster where that reaches most labels anyway |
| `ASK` and `LIMIT` let 4,096 rows through each task. | They begin with a few hundred, times the share that later steps are expected to remove. | `ASK` on a chain of five hops: 10.8 ms, 4.3 |
| `DISTINCT` and `GROUP BY` hashed sorted rows. | The [table](../crates/exec/src/rows/table.rs) has no slots until a key comes out of order. `COUNT(*)` adds up weights. | distinct subjects of 2.8 million triples: 69 ms, 27 |
| A join hashed dense ids, and a type test built its bitmap for every batch. | Both use one [bitmap](../crates/exec/src/rows/bitmap.rs), which also numbers the keys. | hash tables in the chains' profile: 6%, 1% and 3% for bitmaps |

The times in ms are the best of several runs in turn, and the later build also has the store's columnar scans.

## Choices

**Order is found, not planned.** We could have tracked the order of rows through the plan. But a stage's rows arrive from many senders in any order, a merge join
sorts one batch at a time, and a mistake would give wrong answers. Comparing each key with the last costs a nanosecond and cannot be wrong.

**Push-down is decided at run time.** The plan could move a filter down beforehand, but which shards the rows visit is known only once the joins are ordered, and changes when they are planned again.

**A long task is cut by its own node** ([parallel.rs](../crates/exec/src/worker/parallel.rs)). The coordinator could have sent several tasks to a shard. But two tasks may see different
runs, and so would have to be given their boundaries; `DISTINCT` would need an exchange; and only the node knows whether it has idle cores. So slices run as jobs of the scheduler, and
the task takes their outputs in order, which keeps sorted rows sorted. Inputs under 200,000 rows are not cut, so that the main job pays nothing. A query still reads one replica of each shard,
so the cores of the other zones stay idle.

**Text filters go to the text only among many shards.** With 32 shards, testing 2,000 labels took a thousand calls, since every task asked every shard. Then the rows are sent to their labels' shards.
With two shards that stage would cost more than four calls. A scan with such a filter reads the object side, where the text is local.

## Wrong guesses

- We let each task find its own first k *distinct* rows, to save the exchange before `DISTINCT`. With an IRI as the sort key that fetched each copy's text, and one query went from 70 to 143 ms.
  It is now done only if the rows are few or already together.
- We expected our own operators to be most of a chain. They are a tenth of it; see below.

## Where a chain's time goes

"Gene to trials", in microseconds of CPU on all six nodes, without writes. Both builds ran at once on the same four cores, beside a load average of over 100, so only the
comparison means anything. The shares are from `perf record`, by the innermost inlined source file, and the totals from another run of the same queries.
The later build also has the store's columnar scans and the [cheaper short queries](short-queries.md).

| | before | after |
| --- | --- | --- |
| the store: seeks, scans and the dictionary | 3,880 | 2,700 |
| operators, batches and their codec | 1,510 | 1,230 |
| allocating and copying | 1,730 | 1,690 |
| planning and coordinating | 400 | 370 |
| sockets, waking threads, tokio and the scheduler | 3,800 | 3,760 |
| the rest: HTTP, the log, and library code that could not be attributed | 3,450 | 2,940 |
| **all** | **14,770** | **12,690** |

**The least that it could cost,** by arithmetic for an idle machine: 11,000 seeks at 150 ns, 110,000 entries at 1 ns, 2,500 terms at 100 ns and 15 messages at 12 µs make 2,200 µs.
We measured nearly six times that, and cannot say how much of the gap is the busy machine. Half of the time is the last two rows, which no operator touches.

In the same runs, the CPU for a query fell 1.13 times on the main mix, and 1.26 and 1.13 times on seeds 1 and 2 of the varied mix. Some long templates became two or three times cheaper,
but six queries in ten are short, and pay mostly for their stages.

## The number of shards

We ran 216 queries, our own and the longer templates of three seeds, on 1, 2, 8 and 32 shards of one node with four cores and 10 million triples. Of the 26 that took over 20 ms somewhere,
10 differed by more than three times. Before rows were sent to their text, and before short queries became cheaper, that was 19 of 41.

Eight of the ten take 20 to 52 ms on 32 shards and under 15 on the best number. Where we looked, the plan was the same, and each stage paid for 32 tasks; a task for each node would mend that. The other two are
slowest on one shard, where a stage that begins with few rows and multiplies them is not cut into slices. On this busy machine we could not show how much slicing speeds up a long scan.

## Left undone

- Decimals sort by their digits before their scale, so a range on them is narrow only if it has both ends.
- A task is cut only if its input is long, not if a short input multiplies.
- Top-k by text builds every key.
- Hubs are weighed only among keys that the coordinator holds: a list, or a small hierarchy.
- A label that is only a key of `GROUP BY` is joined before the grouping, for every row.
