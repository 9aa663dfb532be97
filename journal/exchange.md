# Exchange: stages that do not overlap, and a coordinator that only counts

## The problem

A five-hop chain moves its rows five times. Each move must end without every node telling every other that it is
done, must not deadlock when memory is short, and must stay exact when a node dies halfway. The planner also wants
to know how many rows there really were before it commits to the next join.

## Options

**A streaming pipeline with credits**, as in RDFox's dynamic data exchange. All hops run at once, so a chain costs
one traversal of the network and not five round trips. But every hop of every query holds buffers on every node at the
same time, credits have to be granted per stage to avoid deadlock, the end is found by a counting protocol among the
shards, and the join order is fixed before the first row is read. We worked this out on paper and did not build it.

**Stages.** The coordinator starts a task on each shard that has input. Tasks send rows straight to the next shards
and report to the coordinator how many batches went where. The next stage's tasks are told exactly which batches to
wait for. We built this. ([Cells](cells.md) later changed the way that tasks and rows travel.)

## Why stages

- *Nothing can deadlock.* A receiver always takes a batch: into memory if there is room, else into a spill file, else
  the query fails with 422. No sender ever waits for a consumer, so there are no credits. The only flow control is
  that a task with more than one buffer's worth of output waits to hear that each was stored.
- *The end is known for free*, and only shards with work are contacted.
- *Real counts between stages* come with the reports. See [join-order.md](join-order.md).
- *The rest of SPARQL is ordinary code.* `OPTIONAL`, `EXISTS`, `MINUS` and closures are short functions that hold
  handles to rows on the shards. A closure is a loop.
- *Retries are trivial.* Nothing is shared between attempts, so one is dropped whole.

The price is a round trip to the coordinator for each hop. On one 8-core machine with 6 nodes and 100 million
triples, `explain=analyze` gave 0.12, 0.24 and 0.32 ms for the three thin stages of "gene to trials", out of 7.8 ms
for the query (commit 89e5683). It matters more between machines; see [the figures at scale](runs/scale.md).

The other price is that a `LIMIT` cannot stop earlier stages. So under a `LIMIT` without an order, every task first
stops after 4,096 rows, and the pattern is run again with a cap 64 times larger only if that left too few.

## Details that were not obvious

- **Rows carry a count.** A column that nothing will read is dropped at once, and equal rows become one row with a
  weight. Counting paths therefore ships one row for each distinct node reached by each sender.
- **Merging equal rows is not free.** We first did it before every exchange and again after it. In the benchmark's
  chains only 2% of the last hop's rows repeat (44,914 rows, 43,869 distinct within their senders), and the hash table
  took 5.5% of all CPU time. Now a task samples 1,024 rows and skips the merge if few repeat, for at most 131,072 rows;
  and where rows are nothing but the next join's keys, that join's sort merges them at no cost. The table fell to 0.7%.
- **Senders do not sort.** The starting design had them send sorted rows. The receiver has to merge pieces from many
  senders anyway, and one radix sort of 20-odd bits over the lot is simpler than a many-way merge. Rows are sorted
  where they are joined.
- **Computed terms get ids from their own shard.** A term that `BIND` or an aggregate makes is looked up on the shard
  that would own it, and gets a temporary id there if it is new. Equal terms then have equal ids on all nodes, and no
  join or `DISTINCT` ever compares text. The trap: a node that restarts in mid-query would hand out the same temporary
  ids again, for other terms. So each node's state for an attempt has a random epoch, every report names the epochs that
  it relied on, and the coordinator fails the attempt if one changes.
- **A cached id can be too new.** If a constant's id is cached from a later commit, a replica that is at the query's
  snapshot may not know the term, and would give the same term a temporary id. A cached id is used only if it was known
  by the snapshot.
- **A spreading hub in a merged default graph.** One triple in two graphs can then have its two entries on two shards,
  and would count twice. For as long as any hub is spreading, such matches are confirmed on the subject's shard.
