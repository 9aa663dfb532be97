# Where the time goes

## The questions

Earlier runs on real machines ended with "we do not know why". A query now [says what it waited for](../waits.md), and each machine notes what its cores did.

**On 39 machines of 4 cores, with 2 billion triples:** why does the main mix fail at 1,200 queries/s while five cores in six are idle? One machine has never shown that, since its
network costs nothing and all its nodes are equally fast. This is also the rehearsal of the scripts for the full size. The machines are held for 20 minutes at most.

**On 399 machines of 2 cores, with 40 billion triples:** where does the time of the load and of the main job go, and what fills first as the rate rises? Each depends on a machine's share
of the data and on the number of machines together, so no smaller cluster answers it. The machines are held for 55 minutes at most.

**Such machines vary in speed, their hosts take up to two thirds of their cores, and their traffic passes through tunnels that use their own cores. Every figure is from one run.**
Both had TLS, tokens, 300 clients who ask every node, 50,000 written triples/s, bands with literals hashed, and a build without LTO. `scripts/many-machines breakdown` made the machines' figures,
and `hexad bench --param timing=true` those of the queries.

## The table: 40 billion triples on 399 machines

This is 916d07c5, with `memory = "3GiB"`. The [reports](results/where-the-time-goes/399-reports.txt) and [the machines' figures](results/where-the-time-goes/399-machines.txt) are kept.
The shares are of all cores, up to the time when 90% had finished. *Sending* is the kernel's time in hexad, which includes its files, and all time outside hexad, which is mostly the tunnels'. *Stolen* is what the host took.

| phase | the limit | half; 90%; last | computing | sending | disk | stolen | waiting, and for what | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| load: parse | | 69; 100; 183 s | 70% | 22% | 0% | 5% | 3% | slower machines: 14% stolen |
| terms | | 283; 373; 536 s | 39% | 30% | 0% | 11% | 20%, for the shards' replies | slower machines: 21% stolen |
| sort | | 308; 402; 576 s | 41% | 46% | 1% | 10% | 2% | they began later |
| index | | 406; 505; 689 s | 37% | 43% | 0% | 17% | 3% | they began later |
| commit | **75 s** for all of the load | 425; 506; **951 s** | 15% | 27% | 2% | 8% | 48%, for replicas to take more runs | **waiting for others:** one replica had reached its limit of runs |
| merging | | 958; 962; 1,152 s | 39% | 16% | 7% | 8% | 30% | slower machines: 26% stolen |
| **the main job,** 200/s for 5 minutes | **12 ms**; a p99 of **40 to 140 ms** | typical **61 ms**; p99 **535 ms** | 5% | 9% | 1% | 9% | **76%, for round trips** | long chains, 16 MB answers and large subtrees; no node was behind over 4% of them |
| varied mix, 1,000/s | the same | typical 62 ms; p99 494 ms, 2 time-outs | 7% | 16% | 1% | 13% | 61%, for round trips | more work: one template that grows with the graph |
| varied mix, 2,500/s | | typical 92 ms; **14% failed** | 13% | 23% | 1% | 14% | 48% | **more work: one shard's three replicas** waited 4 s for a core |

And the main job's queries, by their own accounts:

| mean ms | in all | network | unanswered calls | work | outside the server | disk | core | snapshot | feed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a typical query | 61 | **35** | 3.5 | 7 | 6 | 2.6 | 0.4 | 4.6 | 2.1 |
| the slowest 1% | 851 | **308** | 42 | **269** | 122 | 55 | 44 | 10 | 1.8 |

Of the slowest 1%, 36% were "all paths", 40% other chains and 18% disease subtrees. Stages that go through the heads of cells took 527 of their 851 ms.
A write took 84 ms at the median: on average 5 for its key, 45 for its terms and 32 for the log. Its p99 was 210 ms.

**How the limits were counted.** On the 39 machines, a bare TCP round trip took about 2 ms to one peer and 5 ms to the slowest of twelve, and one connection carried 170 MB/s. They were not timed again on these.

- A typical query needs the client's trip and two trips to several shards, so 12 ms. The snapshot can be confirmed meanwhile.
- A chain needs five hops, one trip for its text and the client's, so about 40 ms with its work. "All paths" adds 95 ms to send 16 MB, and is 1% of the mix. So the p99 lies between those two.
- A loader must send 11 GB to three replicas, which takes 65 s. Each machine must also take in 300 million triples on two cores, which is 75 s at a guessed 0.5 µs each.

So a typical query takes 5 times its limit, the p99 4 to 13 times, and the load 13 times.

### What it says to do

1. **At the main job's rate the machines wait, so change how they coordinate.** A median chain takes 229 ms for five hops. Its stages are barriers, each waits for the slowest of up to 47 shards, and heads double the trips.
   Any peer can lose its core for tens of milliseconds, so the slowest of many is always slow. Rows that flow from hop to hop without a barrier would pay that once, and not in each stage.
2. **Beyond 1,000/s one shard fills first.** It was a shard of proteins, with all three of its replicas: those of the nodes 112 and 116 in one step, of 116 in the next, and of 120 after a restart. We infer a popular protein, and have not traced it.
   Such a replica computed for 23% of its cores' time and sent for 41%, while the host took 26%. It sent 4,100 packets/s. So it needs fewer calls or more replicas, and not a quicker join.
3. **An even load would not reach 10,000/s either.** At 2,500/s the mean machine sent 1,730 to 1,990 packets/s, and a machine is full at about 4,500. That is some 280 packets for each query, with the writes' and all acknowledgements. By that arithmetic the top is near 6,000/s.
4. **A query costs several times what it does among 399 nodes on one machine.** The main job kept 56 cores busy in hexad, where the costs there predict 16. Reads from disk, cold processor caches, TLS and hedged calls are all possible. It needs a profile on these machines.
5. **The load's tail was waiting for one machine.** It had lost half of its cores, and reached the limit of 384 runs with 399 loads. Every remaining commit waited until it had merged all six orderings. Without that wait the load would have ended after about 690 s. [The merges](../wide-merges.md) have been changed since, and not run at this size.
   Until then the machines were busy, and the tunnels took up to 28% of them.

### The targets

![Five minutes at 200 queries/s](results/where-the-time-goes/399-main-200.svg)

| | target | measured | the two runs before |
| --- | --- | --- | --- |
| load | 480 s, no loader fails | **952 s**; none failed, and the commits add up to all 40,008,971,096 triples | 850 s; 1,935 s |
| the main job's p99 | 150 ms | **535 ms**, no errors; compound stars, look-ups and subtrees over their limits | 764; 1,243 ms |
| its writes' p99 | 100 ms | **210 ms** | 1,022; 356 ms |
| papers on a compound, and hub stars: p99 | 1 s | 231 and 564 ms | 809 and 2,054; 983 and 3,018 ms |
| varied mix 6203 | 10,000/s with four machines dead | **no rate held,** with none dead | none held |
| the leader's machine, then a zone, cut off for 20 s each at 200/s | p99 500 ms, no errors | **832 ms**, no query failed; **writes' p99 12.9 s** | |
| `COUNT(*)` | 250 ms | 92 and 56 ms | 19.6 s; timed out |
| the star of 12 billion bindings, alone | 10 s | 8.6 and 8.8 s | 4.2 s; timed out |

- The first 20 s of traffic, on cold caches and with six machines still merging, had a p99 of 2.0 s and one time-out. The main job began after 30 s more.
- In the main job 122,765 calls were given to a second replica, about two for each query, and 146 of 66,000 queries started again. Ordered lists served 32,605 tasks. No node passed 2.1 GiB.
- At 5,000/s half of the queries failed. At 10,000/s the client ran out of open files, so that step says nothing of the store.
- In the step with faults the client gave up on 53 tries of writes after 10 s, since all three nodes that it tried lay in the zone that was cut off. So the writes' p99 may be the client's doing.
- Four replicas missed a load's files and logged that they could not apply its commit. All had caught up before the main job.
- **Not run:** four dead machines, and the main mix above 200/s.

**What did not pay.** All nodes were restarted with two changes. One spreads [the leading of a small cell](../cold-nodes.md), and we had blamed node 116's load on that: the hot shard only moved, and 2,500/s failed as before.
The other lets a stage take up to 2 MiB through the entry node, to save the heads' trips. The median of "gene to trials" went from 229 to 233 ms, and the p99 from 535 to 552, in 45 s.
The steps at 1,000/s ran on that build, of which the second change was not kept. After the restart, 22 subtrees timed out during the warm-up.

**Answers.** The oracle was given 20 of each class of the main mix and one of each template, from all steps. It checked 319, and **none was wrong**; one was too large. The star's 1,538 counts were right after all faults and the restart. Each step audited over 200 written or deleted entities, and found them right.

The machines were held for 42 minutes, and took 578 core-hours.

## 39 machines of 4 cores, before the changes

This is d3e1a51a, which is 7c73128f's path of queries with the accounts. 2 billion triples loaded in 134 s, and were merged 87 s later. The oracle checked 319 answers, and none was wrong.
The [reports](results/where-the-time-goes/39-reports.txt) and [the machines' figures](results/where-the-time-goes/39-machines.txt) are kept. The machines were held for 11 minutes.

| mix, queries/s | typical; p99, ms | a typical query: network; snapshot; outside; work | the slowest 1%: network; work; core | cores idle; stolen |
| --- | --- | --- | --- | --- |
| main, 200 | 46; 280 | 20; 11; 7; 4.5 | 179; 80; 1 | 82%; 6% |
| main, 1,200 | 57; 416 | 27; 9; 8; 5 | 259; 95; 44 | 63%; 8% |
| main, 2,500 | 508; 12% failed | 48; 29; **390**; 8 | 187; 50; **2,996** | 46%; 13% |
| varied 6101, 3,000 | 48; 253, one time-out | 19; 13; 12; 3 | 200; 52; 10 | |
| varied, 9,000 | 96; 1,136, 0.6% failed | 34; 28; 20; 5 | 117; 25; **550** | 38%; 14% |

- **The failure at 1,200/s did not come back,** so its cause is still unknown. The limits fail beside idle cores for two reasons: round trips at any rate, and one shard's three replicas at the top. Those were about 80% busy, of which hexad had 45.
- At 2,500/s the main mix asks for about 650 MB/s of answers, which one client machine probably cannot take. A run at that rate needs several.
- With tokens, the check of the token confirmed the snapshot before the query began. That cost 9 to 28 ms, and [now overlaps the query](../fewer-round-trips.md): it was 4.6 ms at the full size.
- Under load a bare trip to the slowest of twelve peers took 11 to 28 ms at the median, and up to 170.

Two guesses about the network were wrong. On the varied mix at 3,000/s a typical query took 39 to 48 ms.
Keeping every core awake with an idle loop made that 59 ms. CUBIC in place of BBR, without a slow start after rests, gave 33 ms, and the network's part stayed at 17.
