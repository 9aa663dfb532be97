# A stand-in for each late call

## The problem

A query waits for the slowest of dozens of nodes. Nothing helped it for 125 ms, and then the whole query ran again. A node that was slow, but answered its pings, was simply waited for.
With each of 399 nodes stopped 1% of the time, the p99 was six times the calm one, and one query in thirty started again.

## The design

[`request.rs`](../crates/exec/src/dispatch/request.rs) says which calls can be repeated, and [`race.rs`](../crates/exec/src/dispatch/race.rs) repeats them. Every call to a shard passes through it:
tasks, whole cells, estimates, text and constants, whether the entry node makes it, a head or a task. The attempt's replicas are still chosen by `routing.rs`, because admission needs them before
there is an attempt. They are now only each call's first choice.

**A stand-in gets the attempt's header unchanged.** It could have had routes that name it for its shard. But then it would number that shard's computed terms, and equal terms would have two ids.
With the same header it asks the attempt's replica for ids, and sends its rows where that would have. So a task can be repeated even if it interns or pushes, which cannot be known beforehand.

A prototype had two holes:

- **It hedged `Intern`.** A stand-in may know a term that is newer than the snapshot, and the replica, which is behind, then gives it a second id. `Intern` is pinned, even if its terms are all stored.
- **A loser's batches failed the query.** Each run of a task now has its own number. An inbox notes which rows came from which task, and its reader passes over those that no report names. Nothing is copied, even if they have spilled.
  Nodes of format 16 would refuse such batches, so tasks are repeated only from format 17 on.

**Late, silent and failed are three cases.** At full size many calls are late because their work is large, and hedging 5% of the calls could then double half of the CPU.
So a stand-in for a node that answers its pings is given up after 15 ms, or twice the patience. One for a silent node is kept, since that node is doing nothing.
A head deals with its own late members, and is replaced only if it is silent itself.

**The times are learnt.** A call is late at twice the 90th percentile of its message and its query's cost. A ping is late at twice the median of all calls.
That was a fixed 6 ms until runs on real machines showed round trips of 11 to 28 ms, at which every ordinary ping would have drained the budget.

**A node that is outrun is shunned** for 250 ms, and twice as long each time up to 8 s. Only timely replies to real calls take that back. [An earlier attempt](slow-shards.md#slowed-nodes-are-forgiven-too-soon) judged by pings, and forgave a slow node once a second.

## What it gains

`scripts/stragglers --nodes 399 --memory 1GiB --triples 4M --rate 120 --seconds 20`, the varied mix beside 5,000 written triples a second. Both builds ran in turn on an idle machine with 32 cores.
The new one also has some other changes since 7c73128f, of which the quicker race of a late feed bears on stalls. No answer was wrong.

| | 7c73128f | 0336ca79 |
| --- | --- | --- |
| calm p99, ms | 36, 32, 34 | 32, 37, 32 |
| stalled p99, ms | 216, 235, 210 | 64, 119, 90 |
| stalled p99 of writes, ms | 126, 269, 66 | 108, 113, 86 |
| queries that started again, of 2,400 | 89, 72, 71 | 1, 1, 0 |
| calls that were repeated: calm; stalled | | 23 to 43; 770 to 920 |
| busy cores when stalled | 4.7, 4.6, 4.6 | 4.6, 4.9, 4.5 |

On 99 nodes and eight cores of a crowded machine, once each, with a draft that had the fixed 6 ms:

| p99, ms | 7c73128f | with stand-ins |
| --- | --- | --- |
| varied: calm; stalled; three nodes slowed | 72; 204; 176 | 53; 129; 55 |
| main, stalled | 273 | 124 |

**What is left is mostly the entry node and the log's leader,** which no stand-in can replace. Each is stopped for 1% of the queries, so the p99 is about the median of what remains of a stall: 58 ms, and then the query's own time.
In the stalled run on 99 nodes the slowest 1% took 153 ms. Of those, 79 passed before the entry node read the request, and 46 were in cells that were pinned.

## What failed

- **Looking at a late call from within the query's job.** Each look queued for a core and was charged. In the simulation an entry node at twice its zone's capacity then refused queries, although not one call had been hedged. A race is now a task of its own.
- **A wrong guess about that failure:** that hedges were moving work to busy nodes. The rule that came of it has stayed. A node makes no guess while it has queues, and none towards a node that is known to have any.
- **A shard that was cut off was reported after 14.7 s, in place of 5.** The stand-ins had pinged its other replicas, so no attempt was started on those, and the verdict waited for each one's connection in turn. A stall now counts against every replica that fails its pings.

## Rows that wait between stages

A cell can be given to another head only if the entry node has its input. Of 30,800 stages of both mixes on 99 nodes, 6% were pinned by their rows: 850 had rows that stayed on their shards,
600 had rows that were sent straight to a shard, and 400 had rows at a shuffle relay. They are the stages of the long queries.

| way | what speaks against it |
| --- | --- |
| Let a megabyte pass through the entry node. | The scenario `hops` allows it 5% of a query's bytes. Not built. |
| Send each batch to two relays. | With six cells, 36 more messages for each stage, and a third more bytes. Not built. |
| Run the previous stage again. | The planner has acted on its counts, which a second run need not repeat. Not built. |
| Leave a spare of each batch on its sender. | Built, but not timed: [the patch](variants/spare-rows-for-shuffle-relays.patch). |

In that patch only a relay's own rows go to a second node, and a stand-in fetches all spares when it needs them. Thin rows that are to stay on their shards, or are all for one relay, wait there too.
In the simulation of 42 nodes, no query started again when any of eleven members was frozen at any of three moments, where before a frozen relay restarted it.
It is not merged for three reasons. Its gain and its cost in bytes are not measured. Its spares count as shipped rows, which `hops` limits to three for each node.
And with it `the_entry_node_learns_which_member_is_frozen` fails: the entry node did not suspect the fourth victim. The guess is that it had just pinged that node as a stand-in, and so did not again.
Compare with `scripts/stragglers --mix main --rate 50 --spare 9 --stall-share 0.03`, which leaves the entry nodes and the voters alone.

## Not done

- Overload was checked only by the simulated tests of `overload.rs`, and six nodes have not been timed. A frozen zone was tried once, on 18 nodes and a busy machine: the p99 was 24 ms before and 21 after, with no error.
- A query whose `Intern` meets a stalled node waits as before, and then starts again. For a query's constants, the attempt could instead take the replica that answers first, since nothing has run by then.
- The hedging of whole queries could not be deleted, because pinned calls need it. Repeatable calls reach it only when no stand-in is left.
