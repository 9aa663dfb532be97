# What makes the slowest writes on real machines

**Problem.** The writes' p99 was 140 to 160 ms on 99 machines, and [428 ms on 399](runs/full-size.md), where it had been [210](runs/where-the-time-goes.md). The target is 100.

## The limit

A write needs five round trips in sequence: the client's, one to the slowest of its shards, one to the leader, and Raft's two. The key is asked beside the terms, and a relay adds a trip above 48 shards.
It also needs six syncs: the entry, its note and the copy, the commit's note and the copy, and the entry node's `shown-commits`.
With 2 ms for a trip, 5 for the slowest of many, and about 0.4 for a sync, that is **15 ms**. The slowest 1% have about 4,000 triples, which add 14 ms of parsing, numbering and encoding on one core at a time, and 9 ms of sending. So the p99's limit is about **40 ms**.

## Where the time went

This is 5c7501b7 on 99 machines of two cores with 10 billion triples, in one run of the main job with its warm-up: 6,449 writes, with a median of 30 ms and a p99 of 183. These machines were quicker than those of the earlier runs.

| step | mean, ms | over 25 ms | over 50 | over 100 |
| --- | --- | --- | --- | --- |
| one shard's look-up | 0.6 | 0 | 0 | 0 |
| all terms | 9.7 | 2.1% | 0.2% | 0 |
| the key, which is only a trip to the leader | 5.7 | 3.3% | 1.2% | 0.2% |
| the log | 22.2 | 13% | 6.2% | **2.4%** |

**We had guessed at the disk and at the slowest shard, and both were wrong.** So no filter for absent terms was built. The log's tail was the same through calm and stolen entry nodes, and a voter's disk took under 0.1 ms for a flush.

**It was the leader's machine.** Its host took 37 and 50% of its cores in two spells of 5 s. The median write then took 251 ms, since each waits for the leader at least four times. In the seven other steps of the main mix the p99 was 71 to 106 ms.
In the run with 428 ms, a machine that sent what a leader sends, 12 MiB and 2,900 packets a second, lost 37% for all five minutes. The logs are gone, so that it led is inferred. In the run with 210, no such machine was among the three busiest.

## Passing the lead on

Steal stays with a machine. Half of the machines lost under 1% in any 5 s. One that lost over 15% lost 21% on average in the next 5 s, and 13% half a minute later. In that spell the other five voters lost 5% at most.

A slow leader [already gives way](elections.md#a-slow-leader), but it goes by the median of its timers, which shows nothing until half of the time is taken.

| option | |
| --- | --- |
| A higher quantile of the timers, or their mean. | It cannot tell a host from the leader's own bursts of work, which [once moved the lead 55 times](elections.md#a-lead-that-wandered). |
| **The kernel's count of stolen time.** | It has no work in it. An eighth for three seconds counts as late, and the rules on contrast and relief stay as they are. It needs no new message. |

At first a voter had one figure. The test then showed a needless election whenever all voters' steal began or ended together, as on one host, since they read it at different moments. So a leader judges itself by its least reading, and the others tell their greatest.

These are 30 processes on six cores of a busy machine, with a round trip of 2 ms and 20,000 triples/s. For all of 24 s the first leader was stopped for 35% of the time, in spells of about 30 ms, and its own `/proc/stat` said so.
They ran in turn. The later builds also gather, and the first of them had only one figure for each voter. No checked answer was wrong.

| | 5c7501b7 | now |
| --- | --- | --- |
| the tail ended after, s | 9, 20, never | **5, 6, 4** |
| the writes' p99, with those seconds, ms | 185, 155, 169 | **121, 125, 84** |
| their median | 24, 25, 26 | **33, 33, 32** |
| look-ups' p99 | 94, 114, 122 | 53, 55, 53 |

So the old rule also fires, but late and by chance. After the change of leader, the slowest write of a second took about 45 ms with either build. **Gathering costs the median 12 ms there.** On six nodes the log had no leader for 10 ms.

**A model of 99 machines failed.** With `scripts/delayed --packet-us 50 --stolen 0.03 2`, 14 of 21 steps had a p99 of over a second, with and without gathering. Probably the one process that holds the packets was full.
That includes all three steps in which the lead was passed on, so that model does not show what a change of leader costs a wide cluster.

This does nothing for a spell of under three seconds, for a stolen entry node, or where the hypervisor reports no steal.

## The writes' packets

| messages a second, in that run | all nodes | of which to or from the leader |
| --- | --- | --- |
| feeds: pushed; fetched, with replies | 4,140; 2,830 | 0; 410 |
| look-ups of terms, with replies | 4,620 | 50 |
| Raft | 1,430 | 1,430 |
| keys and records, with replies | 370 | 370 |
| all, with the queries' | 29,400 | 3,190 |

So the writes sent 135 messages a second from each machine, which with acknowledgements is about 4% of what one can send. But they were seven tenths of the leader's.
Feeds and Raft follow the rounds, which [gathering](group-commit.md#gathering-from-the-first-write) nearly halves. And feeds now go to the leader only if its zone has no other voter.

## What stands in the way

- **Above about 200 replicas, rounds are 25 ms apart,** and the largest writes wait for that too. [Letting them borrow from the next gap](variants/large-rounds-borrow-the-gap.patch) took 2 to 11 ms off the p99 in a model, at as many rounds. Real processes gave one usable pair, of 116 and 110 ms, so it was not kept.
- **On 399 machines the terms took 45 ms, through relays,** where 99 take 10 without. That was not measured again.
- **With at most eight shards a late look-up is not hedged,** so a stolen node still delays writes after it has lost the lead.

**Tests.** simulated: `a_leader_whose_host_keeps_taking_its_cores_hands_over_to_a_voter_whose_host_does_not` and `a_leader_feeds_nobody_while_its_zone_has_another_voter`.
