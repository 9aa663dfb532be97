# Waves: a call is judged by those made with it

## The problem

At [the full size](runs/where-the-time-goes.md) a chain of five hops took 229 ms on idle machines. With bands on 133 shards, "evidence count" had these stages:

| stage | shards | rows that it gives | one-way legs in sequence: before; now |
| --- | --- | --- | --- |
| the gene's proteins | 1 | 10 | 2; 2 |
| their partners | 10 | 100 | 2; 2 |
| their compounds | 20 | 1,000 | 2; 2 |
| their papers | 25 | 10,000 | 4; 2 |
| their trials | 47 | 100,000 | 4; 2 |
| the class test, and partial counts | 34 | 30,000 | 4; 2 |
| the groups, and the top 20 | 5, now the entry node | 20 | 4; 0 |
| text, for ties and for the answer | | | up to 6; up to 4 |

Halving the legs had [been tried](fewer-round-trips.md#what-did-not-help), and gained nothing. So the time was not in the legs. It was in the slowest call of each stage.
A call was late only at twice the time that nine in ten of its kind take, and a node could hedge one call in fifty, which is less than one for each wide stage.

## The design

**[A wave](../crates/exec/src/dispatch/wave.rs) is four or more calls that are made together.** Once three in four are answered, the rest get a third of that time more, and then a stand-in.
While more than half are out, none is late, so large work no longer drains the budget. Stages, text and a head's calls are all waves.
The budget also grows by twenty hedges a second, so a node that is seldom asked can hedge every straggler, and a busy one adds a fiftieth to its packets.

**With `carry_wide_stages`, rows passed through the entry node if it had room,** where they would have waited at shuffle relays. Every task then carries its input, so any replica can run it, and the last grouping needs no stage.
The room is reserved beforehand. It is for up to 4 MiB of expected rows, and a 256th of the memory for queries. Larger stages, and those on more than 48 nodes, go through heads as before.

## What it gains

**These figures are from a model.** [`stalls.rs`](../crates/node/tests/stalls.rs) runs 399 simulated nodes with those bands. Each passes one message at a time, at 150 µs and 170 MB/s.
Each loses its cores for spells of 20 ms on average, for 9% of the time on average, and a few for half of it. The 20 ms is a guess, the model has no disk, and its third stage runs on all 133 shards.
Before the changes it gave 224 ms for the query that took 228 on the real machines, though in its first seconds, which are slower than the later ones below.

Each cell is the median and the 90th percentile of 100 queries, in ms, from one run. All rows have the larger budget.

| | evidence count | distinct trials | four small hops | evidence count, with no stalls | messages |
| --- | --- | --- | --- | --- | --- |
| neither | 179; 252 | 130; 187 | 42; 76 | 52; 55 | 175,000 |
| waves | 129; 214 | 101; 158 | 27; 52 | 52; 55 | 187,000 |
| through the entry node | 149; 211 | 151; 217 | 40; 91 | 40; 44 | 147,000 |
| **both** | **91; 135** | **89; 132** | **26; 58** | **40; 43** | 164,000 |

The third row agrees with the real machines: without waves, direct calls gain nothing for a query that ends in no grouping. With no stalls at all, the last row still hedges 2.6 calls for each query.

**The price** is that a chain's rows load its entry node, about 350 kB each way for the largest stage. The scenario `hops` lets 5% of the bytes of "evidence count" reach that node. It was not run again, but would miss that on 13 to 48 shards, or with bands.

**So it was off by default,** as `carry_wide_stages`, and waves are on. [39 real machines](runs/small-clusters.md) ran with both: the median of "gene to trials" was 77 and 64 ms, against 75 with neither, which is within what machines differ.
It has since been [deleted](#narrow-stages). 5c7501b7 still has it.

## What did not help

These ran in the model's first seconds, where the kept design had 119 to 125 ms. Differences under 10 are noise.

| | evidence count, ms |
| --- | --- |
| heads that bring all rows back to the entry node, so that they can be replaced | 140 |
| the same, with cells of 7 in place of 23 | 146 |
| the budget of one call in fifty; of one in ten | 125; 121 |
| pings put off while answers still arrive | 120, and 3% fewer messages |
| a margin that counts from the first answer | 117 |

Later in a run, where the kept design has about 90, direct calls to all 133 shards took 223, which suggests that the entry node's own queue is the next limit.
A second stand-in for a late stand-in took 103, and shunning twenty times as long took 133. Some of these are in [a patch](variants/wave-switches.patch).

## Why rows do not flow from hop to hop

It was not built, for these reasons, which are arithmetic alone.

- **It does not remove the wait for the slowest.** A late shard's 2,000 rows are for all 34 next shards, so each of those waits for it, and the next hop meets its own slowest.
- Straight from shard to shard, that hop is 1,600 messages. Through heads it is three legs, where the entry node takes two.
- A task that is fed by others cannot be given to a stand-in, unless its input is kept twice. And stand-ins are what gained.
- The first hop has one sender, and could be forwarded. That saves one leg of sixteen.

## What went wrong

For a few minutes, returned rows were cut by shard as they came back. If other tasks of that stage had sent theirs to a relay, the head then replaced the rows that a task carried, and **the answer lacked them.**
Reading found it, and no test had. The early cut is gone, the head asserts that it replaces nothing, and `cells.rs` has a stage that is meant to end both ways.

`scripts/delayed` got the same model for real processes, but has given no figure: 399 nodes cannot open their connections through its one process.

## Narrow stages

On 99 real machines with 10 billion triples, `carry_wide_stages` took "gene to trials" from 81 to 68 and 71 ms, and "all paths" from 259 to 205 and 184. `explain=analyze` showed where it gained:

| stage of "evidence count" | tasks | rows that it gives | ms, without the setting |
| --- | --- | --- | --- |
| three direct ones | 1, 5, 6 | 10, 121, 1,277 | 3 to 5 each |
| papers | 6 | 12,723 | 7 to 12 |
| **trials** | 12 | 126,712 | **27 to 41** |
| the class test | 10 | 11,331 | 10 to 27; for "all paths" 23 to 70 |

**With bands, a hop's senders lie in one cell and its receivers in another.** So one head took in all the rows, and passed them to one relay. Rows beyond a batch's 65,536 went through a further head, and were acknowledged: eight legs in all.
The rules for heads had been made for hashing, where all cells share a hop.

**Now [few shards](../crates/exec/src/worker/calls.rs) exchange rows as a small cluster does.** Up to 16 tasks are called directly, and rows for up to 16 shards go straight there, one way, while the report goes to the entry node. That is two legs,
and no node passes more than its share. The entry node gets no more rows than before.

These are real processes under `scripts/delayed`: 99 nodes with bands and 30 million triples, on four cores of a machine with a load of 50 to 140. One build switched between the ways. Each cell is "gene to trials"; "evidence count", as medians in ms.

| a round trip of 2 ms, 100 µs a packet, and stalls | heads | narrow stages | through the entry node |
| --- | --- | --- | --- |
| for 9% of the time, 12 ms each; the benchmark at 8/s, 25 s for each way | 101; 114 | **77; 91** | 65; 85 |
| the same stalls; one heavy gene, the ways in turn 12 times, twice | 195; 183 and 201; 162 | **127; 127** and **118; 113** | 111; 155 and 119; 144 |
| for 3%, 60 ms each; in turn 20 times | 101; 114 | **88; 96** | 61; 78 |
| the same, in turn 30 times | 104; 135 | **97; 114** | |

With a delay alone, "all paths" sent its status line after 75 ms in place of 95. So narrow stages have most of the setting's gain where stalls are short, and under half where they are long.

**The price is messages:** a chain takes 340 in place of 270. On 16 hashed shards the main mix sent 7 and 22% more, and was no quicker that we could show. So more than half of a cluster's shards never count as few.

A stand-in in another zone has to dial its receivers, and waited for that, even for the node that it replaced. It was then outrun and shunned, which `the_entry_node_learns_which_member_is_frozen` showed. A task now leaves a batch to its dial.

**Another price is paid when a member fails.** Straight rows pin every task of the next stage, where a relay pinned only its own. In the simulation, with 4 ms one way, each member of the band was struck in each quarter of a chain of five hops:

| 42 nodes, 20 faults | calm, ms | frozen: mean; worst | attempts lost | killed: mean; worst | attempts lost |
| --- | --- | --- | --- | --- | --- |
| heads | 64 | 79; 280 | 1 | 93; 252 | 4 |
| narrow stages | 40 | 130; 239 | 10 | 85; 100 | 20 |

So a query that meets a frozen member now waits for a timeout and begins again, where a stand-in used to take over. Spares, below, would mend that. On 54 nodes a [frozen carrier](bugs/rows-wait-at-a-frozen-carrier.md) cost seconds, which is fixed.
With two shards on each member, healthy nodes are shunned beside the frozen one for up to 250 ms: after 13 of 66 freezes with heads, and 7 with narrow stages. The cause is not traced.

### What did not pay

**Spares.** Rows that wait at a shard pin its task. In [a patch](variants/spares-for-narrow-stages.patch), each sender also leaves a copy at its cell's relay, from which a stand-in fetches. A frozen member then restarts no query, unless it is a relay.
It doubles the bytes of a hop. The means in ms, without and with it:

| stalls | gene to trials | evidence count |
| --- | --- | --- |
| 3%, 60 ms each, in up to three runs | 106 and 89; 115 and 120 | 114 and 109; 134 and 138; 138 and 115 |
| 7%, 20 ms each | 99 and 98 | 116 and 112 |

That is from 17% quicker to 4% slower. On the real machines, the setting, which makes every task repeatable, gave "gene to trials" a p99 of 183 and 240 ms against 232. So spares are worth another try only where stalls are long.

| also tried | |
| --- | --- |
| Letting 256 KiB of a large stage return to the entry node, in place of 64. | 68 and 76 ms in the first row above. But that is the hop of 10,000 rows, and joins are to stay among the shards. |
| A wave that is late once half of it is answered. | No gain. |
| On 133 shards, calling up to 48 tasks directly. | 87; 79 against 83; 77. |
| There, members that send over 8 KiB on themselves. | 86; 86, and up to 2,000 messages for a stage, since their batches were acknowledged. |

**So the full size gains nothing from this:** its bands have 24, 47 and 34 shards, and 83; 83 became 83; 77 there. Its largest hop still passes three heads and two or three relays.

## Not done

- Queries still start again for a pinned call: `Intern`, a visited set, an overlay, or rows too many for the entry node. So the hedging of whole queries stays.
- The two ends of "gene to disease" are still walked in turn, which costs two stages.
- The cost model knows nothing of bands. On a small graph it prefers a scan of 133 shards to a hop on 20.
