# Congestion after an outage or a repair

**Problem.** The checker's three timed seeds [still failed](bugs/i1-fault-on-busy-cores.md#the-three-seeds-on-67ca1f84), and some stops of reads lasted exactly as long as a one-way cut.

**The wrong guess** was a call that is not hedged under such a cut. Sixteen one-way cuts in the simulation showed none. They did show [a slow change of a deaf leader](elections.md#a-leader-that-is-heard-but-cannot-be-called).

**The cause.** In a new run of seed 5005, small joins took 2 to 3 s *before* each such cut. The plan puts those cuts just after `hard-case` and `wipe:zone`, and in seed 1003 after `storm`. A stop is clipped to its fault, hence the exact length.
Each node then logged its CPU time and waits by class, and each query its cost.

- Queries' morsels got about 2.2 of the 8 cores, in good times and bad. The main job needs roughly 0.9. Its client sends a query again after 0.5 s, and both copies do most of the work. So once answers are that slow it needs twice as much, and they stay slow.
- A morsel took seven times its CPU time, against three otherwise, and even look-ups took 0.2 to 0.5 s. The kernel kept the threads off the cores, and there our order counts for nothing.
- **The backlog of an outage came back at once, and late.** After its backoff each query waited 1.5 s for a turn, and then went ahead without one. Some 270 began in one second, three seconds after the outage. The checker's own readers were among them.
- **Cancelled queries taught admission that they were cheap.** Chains of 30 ms then ranked with joins of 6 ms.
- Meanwhile the main job's writers caught up at six times their rate, and the threads of low priority, mostly merging, had about one core.

## What was tried

First, a backlog is refused as soon as short queries wait 50 ms, and a query that was cut short can only raise its shape's cost.
In the simulation, after an outage of 3 s at two thirds of capacity, the former by itself took the slowest new query from 2.8 to 0.5 s. **Its cost:** 617 of the backlog's 5,580 queries were answered, where all had been within 6 s. The latter was not measured by itself.
The 50 ms later refused a backlog at half load in another simulation, so a node with cores of its own now bears 150 ms. With both changes, seed 5005 still failed three times in its first five minutes.

One build then [switched further changes](variants/congestion-switches.patch) in turn, under that seed's load, with `kill:all` and `no-calls-in:zone` again and again.

| while short queries wait over 100 to 150 ms | the stops of reads, s |
| --- | --- |
| nothing more | 2.15, 1.32, 4.5, 4.45 |
| A: up to 250 ms between rounds of commits | 4.32, 4.44, 1.13 |
| B: timed flushes, merges and scrubs are put off | 1.69, 2.62, 2.05 |
| **A and B** | 1.50, 1.26, 1.54 |
| **C: a query is refused at a measured wait of 200 ms** | 0.89, 1.42, 1.21 |
| queries are moved down sooner, and those over 16 ms go to the background threads | 4.5, 4.4, 3.42 |
| that, with A and B | 1.81, 3.44, 4.5 |

Things like A and B had each been [tried alone and dropped](bugs/i1-fault-on-busy-cores.md#the-backlog-of-an-outage). We suppose that neither frees enough for the repeats to stop.
The background threads are the worst choice: one small join that lands there waits for seconds. That can still happen to a hog's, and once made a stop of 1.8 s.

## The choice

**A and B, [for ten seconds at most](../crates/scheduler/src/congestion.rs),** and for at most half of the time. They refuse nothing. In a lasting overload they end, so that writers keep up and merges do not starve. A merge that a writer, a load or the feed waits for is not put off.
The cost is that writes take up to 0.25 s longer in those seconds.

**C, at 250 ms, only for ten seconds after an outage,** when clients have had errors anyway. At all times, it would bring back [the early refusals](early-refusals.md).
Its first form refused new queries in the simulation that would have been answered within 0.5 s. So it holds only where morsels take twice their CPU time, which is where it was seen to help. The simulation never gets there.

Not built: holding costly queries at their entry node. A node that has just started does not yet know which are costly.

## Every run of the checker

All were built without LTO, and had eight cores of a machine with a load of 100 to 450. The runs that were stopped had no answers checked.

| seed | build | verdict | the longest stop of reads, s |
| --- | --- | --- | --- |
| a small copy of 1003, with cuts only | before | **failed** in all 12 cuts; compilers took a third of its cores | 4.9 or more |
| 5005 | before | **five stops over 2 s**; stopped after 400 s | 4.5 |
| 5005, with four of its faults | before, with tracing | **two over 2 s**; stopped after 200 s | 3.4 |
| 5005 | the first two changes, with tracing | **three over 2 s**; stopped after 320 s | 4.05 |
| 5005 | A, B and C's first form, with tracing | passed | 1.94 |
| 1003 | all, but for the 150 ms | passed | 1.14 |
| 2003 | the same, on later code | passed | 0.84 |
| 5005 | ffcaa2fa | **failed** twice, on this limit alone | 3.75; the other 2.04 |

**So the bug is rarer and not cured, and no seed has passed three times.** The stop of 3.75 s followed `kill:all` and `wipe:zone`. The writes' times show that the ten seconds ran out just as its fault began.
Most joins then took about 1 s, but some took 5, perhaps on a hog's background threads. That was not traced. A longer allowance, and never moving a small join there beside only a few clients, are the next things to try.

`stormy-move` took about 45 to 60 s in these runs. In the one that we took apart, 26 s were the checker's `dead_after`, 23 its blows, and 7 the recovery. [The 165 s of seed 112008](runs/check-of-format-15.md#the-last-check), on shared cores, did not recur and remain unexplained.

## Faults at 70% of the top rate

`scripts/overload --only-faults --faults all,cuts --mixes varied --seconds 12`, with 300 clients, the nodes on six cores and the client on two. Each fault lasted 4 s and was run once, so **these are not whole minutes.**
Six nodes had 5 million triples, 10,000 written a second, and a top rate of 3,500. The 99 had 3 million, 5,000 and 500. The zone is the leader's. No request failed in these 24 runs, and no checked answer was wrong.

| p99 of the queries; the slowest write, ms | 6 nodes: a node | the leader | a zone | 99 nodes: a node | the leader | a zone |
| --- | --- | --- | --- | --- | --- | --- |
| killed | 41; 61 | 160; 239 | 147; 247 | 81; 105 | 172; 332 | 191; 347 |
| frozen | 42; 58 | 178; 344 | 176; 301 | 76; 59 | 174; **428** | 159; 242 |
| slowed | 154; 144 | 130; 353 | 93; 333 | 119; 76 | 127; **441** | 321; **776** |
| cut off | 50; 206 | 224; 301 | 189; 287 | 140; 116 | 198; 369 | 182; 261 |

The bold ones are over the 0.4 s that a lost leader may cost. The slowest query took up to 1.0 s; how long all reads stopped was not measured.

**An earlier run of the 99 nodes failed.** After four faults without an error, a node that none was striking ended while the cluster was idle, and the next run's 43 requests to it were refused.
The script had removed its log, and the kernel reported nothing. In those seconds an unrelated script sent SIGKILL to stale process ids, which very probably hit it, though that cannot be proved. It did not recur in the twelve faults above.
