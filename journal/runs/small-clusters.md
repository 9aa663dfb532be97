# The two smaller clusters

## The questions

[Hedged calls](../hedged-calls.md), [carriers](../cold-nodes.md) and the keeper of statistics have not run on either of the two smaller clusters.

- **Do 1,000 nodes now serve the main job from its first second?** They failed on real machines while one machine showed nothing of it, since a connection costs nothing there.
- **Why does a query cost several times the CPU that it does on one machine?** Only a profile on such machines can say.
- **Which rates hold on 39 machines when the client is not the limit,** and does a lost zone at 60% of them cost errors?

Both clusters share 40 machines of 4 cores, one after the other, with three clients. The machines are held for 20 minutes at most in each run, or 62 core-hours.
Later runs ask the same of later builds: a change to round trips or packets can only be judged where those cost what they do between machines.

**May the full size be run?** It costs seven times as much, so only if both have no errors. Before the fourth run that was fixed to mean: none in the main job, from its first second on a merged cluster,
and none when the leader's machine and then a zone are cut off at 60% of the highest rate that has held for a minute without one. Run 3 tried the faults at 60% of a rate that had not held, and not at all on 1,000 nodes.

**Do 1,000 nodes pass that with rounds 60 ms apart?** Run 5 found the longer gap only on a warm cluster, so a sixth run has it from the first second. It holds only those 40 machines.

## Three runs

All had 2 billion triples, TLS, tokens, 300 clients who ask every node, 50,000 written triples/s, bands with literals hashed, and builds without LTO. **Each figure is from one step, and each run had other machines, which vary twofold in speed.**
So a difference of a third between two runs shows nothing. Runs 2 and 3 held both clusters side by side. The three took 57, 83 and 82 core-hours. The [reports](results/small-clusters) are kept, also those of the steps that failed.

| run | build | what was new |
| --- | --- | --- |
| 1 | f51140d6 | hedged calls, carriers and the keeper |
| 2 | about 390b3c03, without 5d717416 and 4181da1a | [datagrams](../datagrams.md), extra replicas, [star files](../star-files.md), fewer pings |
| 3 | about e7146f28, without 01add07d | [waves](../waves.md) with `carry_wide_stages`, pushed feeds, packed text, a budget for pings; no star files |

The oracle was given 20 answers of each class and one of each template. It checked 320, 320 and 319 on 39 machines, and 220 each of runs 2 and 3 on 1,000 nodes. **None was wrong.** Only the first client's answers can be checked, and those of run 1 on 1,000 nodes were not.

### 39 machines

| p99 in ms, unless it says otherwise | target | run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- |
| the main job, 30 s | 150 | 219 | 299, while star files were built | **229** |
| the same, if the client asks for zstd | | | 173 | 160 |
| its writes | 60 | 81 | 125; 79 | **93; 84** |
| median of a look-up; of "gene to trials" | | 16; 75 | 14; 102 | 21; 77, and 64 with zstd |
| main mix at 2,500/s | held for a minute | not run | 15 s without errors, p99 680 | **0.17% refused in its first minute;** later 30 s without errors, p99 340 |
| varied mix 6101 at 6,000/s | | 4,000/s had 81 refusals | 26% refused; after 90 s more, 212 | a minute without errors, **355** |
| at 9,000/s | 12,000/s, 250 | | 11 refusals, 630 to 900 | 20 s without errors, **470** |
| the leader and then a zone cut off, at 1,500/s | no errors, 500 | | 1.4% refused | **2.5% refused** |
| a load, for one loader | | | 98 s | 80 s |

Where the time of run 3 went, by the queries' own accounts:

| mean ms | in all | network | snapshot | work | core | outside the server |
| --- | --- | --- | --- | --- | --- | --- |
| the main job: a typical query | 31 | **17** | 3 | 4 | 0 | 4.5 |
| its slowest 1% | 419 | 85 | 4 | 116 | 0 | **206** |
| the same with zstd | 237 | **107** | 4 | 91 | 0 | 28 |
| varied at 9,000/s: a typical query | 68 | 23 | **25** | 6 | 9 | 5 |
| the zone cut off: the slowest 1% | 4,416 | 156 | 24 | 65 | **3,728** | 310 |

- **The main job's p99 is the time to send "all paths".** That class is 1% of the mix and 17 MB, or 100 ms on one connection at best. Compression takes it out, and then chains set the p99. A typical query is at 2.5 times its limit of 12 ms.
- **The varied mix costs our own computing here.** At 4,000/s a query took 9.5 ms of CPU, 70% of it outside the kernel, with [no function over 2% of it but the store's seeks](results/small-clusters/1-39-profiles.txt). 12,000/s needs that halved.
- **Extra replicas end a hot shard, but take a minute or two,** and follow the last mix. Every step that had refusals had them on a few nodes, while hexad used under half of all cores.
- **At high rates the snapshot is the largest wait.** By reading, nodes then share their rounds and stop running ahead.
- **Star files cost more than they gave on 13 shards:** 2.5 GB and three minutes for each replica, also for each extra one, to save a look-up 2 ms. They now begin at 32 shards.

### 1,000 nodes

| the main job | copies; shards | errors | median; p99, ms | writes' p99, ms |
| --- | --- | --- | --- | --- |
| run 1: its first 25 s; the next 20 s | 1; 325 | 7%; 44% | 192; none | 8,100 |
| run 2, while star files were built: its first 20 s; the next 25 s | 2; 175 | 33%; 0.1% | 172; 6,700 | 1,450 |
| run 3, while it still merged: its first 25 s; the next 25 s | 3; 108 | 2.6%; 0.1% | 354; 6,800 | 9,600 |
| **run 3, merged** | 3; 108 | **none** | **105; 2,339** | **1,500** |

**The target of 250 ms is missed tenfold, and 400/s had errors.** No run began its first second on a cluster at rest but the first. Faults were not tried.

| requests received in a step of 28 s | feeds | a write's look-ups | tasks and text | carried | pings | layouts |
| --- | --- | --- | --- | --- | --- | --- |
| run 2 | 769,000 | 298,000 | 651,000 | 824,000 | 649,000 | 116,000 |
| run 3, merged | 1,255,000 | 256,000 | 396,000 | 246,000 | 202,000 | 117,000 |

The counts include the 600 commits that make and revoke the clients' tokens, for which every node fetches the layout.

- **Writes alone take a fifth of all cores,** 31 in run 1, since every commit wakes 975 processes. A machine with 25 of them pays 25 times what one node would. Pushing the feeds made the replies go, and not the wake-ups.
- **The collapse came from a few machines.** The mean one was half busy, so one with a voter or with doubled shards filled. All its nodes were then slow at once, and every query pinged each of them, which kept it full: 70,000 pings for 10,000 tasks.
  Now a query [pings only four slow peers](../../crates/scheduler/src/tuning.rs), a pinned call pings less often as it ages, and early pings have a budget. Their gains were not measured one by one.
- **Nothing was refused in the collapse.** A node bore long waits until its own queries had had them for 5 s, and each got one query in 5 s. It now also goes by the tasks that it runs for others. Run 3 still had time-outs and no refusal, so that is not enough.
- A wrong guess: `may_be_lost` seemed to be behind the pings, but it runs only after a refusal.

**What stands in the way** is the cost of a process for each shard: a feed, a look-up and a task each wake one. 1,000 queries/s would need about a fifth of today's messages, and so one process for a machine's shards, which is what 39 nodes are.

## Three more runs

The method was the same, but the machines were slower: the host took a fifth of the median one's time, and over half of the worst one's. `carry_wide_stages` was off. The runs took 105, 178 and 45 core-hours.
The oracle checked 319 and 220 answers of run 4, 319, 320 and 220 of run 5, and 220 of run 6. **None was wrong.**

| run | build | what was new |
| --- | --- | --- |
| 4 | a6ef1aed | nothing since 3a4bbd0e |
| 5 | 76ea7aa4, with a switch for the gap between rounds | [the remedies for a lost zone](../a-lost-zone.md), and dropped extras are deleted at once |
| 6 | the same, with the gap at 60 ms | only 1,000 nodes |

| 39 machines; p99 in ms | target | run 4 | run 5 |
| --- | --- | --- | --- |
| the main job's first minute; its writes | 150; 60 | 392; 159 | **375; 184** |
| a later step of it | | 292, with zstd | 283; 135 |
| main mix at 1,500/s, for a minute | 2,500/s | no errors, 450 to 680 | no errors, 650 to 680. A second minute had one time-out. |
| at 2,500/s | | 0.5% failed | not run |
| the leader and then a zone cut off, at 900/s | no errors, 500 | 57 of 53,800 refused | **no errors;** 372, 401 and **761** for the three clients |
| another zone, at 1,500/s | | 7.8% refused | not run |
| varied mix 7411, its first minute at 3,000/s | | one error | 25 of 225,000 refused, which the nodes put down to an outage of the log |
| then at 6,000/s | 12,000/s, 250 | 3.5%, and later 11% refused | **no errors for a minute, 400** |
| the load's last loader, s | | 158 | 196 |

Run 4 showed two faults of the extra replicas. Run 5 has the remedies for both, so neither was measured by itself.

- **Five of a busy shard's six extras lay in the zone that was then cut off.** Each zone planned its own, and the one that got the others' overflow seemed busiest.
- **Dropped extras filled the disks.** Each was kept for `query_time_max`, as any replica that has moved. When the mix changed, no node had room, and the last shard got no extra in three minutes.
  Now [only queries that can start again](../../crates/node/src/query/routing.rs) read extras, so one can go after `demand_window`.

Two other set-ups gained nothing that we can show:

- **Two copies in each zone, without bands,** on 39 further machines. The main job had a p99 of 805 ms, 11% failed at 2,500/s, and 16% of the varied mix at 6,000/s. Thirteen nodes do not divide, so one in each zone held two of seven shards, and those waited most for cores. Even copies were not tried.
- **`carry_wide_stages`,** after a restart. The p99 went from 283 to 239 ms, and "gene to trials" from 108 to 75. But a look-up, which it does not touch, went from 27 to 18 as well.

### 1,000 nodes, in three copies a zone

| the main job | rounds apart, ms | errors | typical; p99, ms | writes' p99, ms | busy cores |
| --- | --- | --- | --- | --- | --- |
| run 4, while star files were built: its first minute | 25 | 1.1% | 338; none | 21,800 | 70 |
| run 5, without star files: its first 40 s | 25 | 10 time-outs | 184; 4,101 | 2,360 | 67 |
| three steps of 22 or 25 s, in turn with the next row's | 25 | 1; 0; 0 | 126, 81, 101; 1,962, 1,184, 1,957 | 952, 720, 791 | 60, 53, 61 |
| | **60** | none | 72, 52, 77; 949, 683, 1,438 | 689, 635, 815 | 51, 46, 52 |
| one step before those | 100 | none | 83; 1,601 | 781 | 53 |
| **run 6, without star files: its first minute** | 60 | **none** | 110; **2,073** | 1,394 | 61 for 975 nodes |
| then the leader's machine and a zone cut off, at 120/s | 60 | **none** | 110; **1,558** | 3,373 | 54 |

**The longer gap won in every pair,** by a seventh of the CPU and a quarter to a half of the p99, and is now [the rule](../../crates/log/src/voter/pacing.rs) where 24 replicas share a machine. The leader would have widened it by itself
if its own queries had waited, but it holds no shard. The p99 still misses its target eightfold. In the first minute of run 6, one machine's nodes were missing from the client's report; that was not traced.

**Two earlier steps with those faults had 15 failed queries each, and both were the client's doing.** It tried three nodes for a query, and all three lay in the zone that was cut off.
My first remedy put the zones in turn in its list, and changed nothing, since it took any endpoint for the next. Now it follows the list.

**Star files harm such a cluster while they are built.** Each process rests by its own work, so 25 of them on a machine take 25 times the share. That is by reading, and is not mended. Runs 5 and 6 set `star_files_shards_min` so that there are none.

So both clusters met the condition above, narrowly and each in one run, and [the full size](full-size.md) was run.

## Six nodes, beside 7c73128f

f6e1fb88 ran in turn with 7c73128f on one machine, with 30 million triples, new seeds and builds without LTO. The host was busy in all runs but the first, so the waits show little. No checked answer was wrong, of about 3,300 in each run.

| ms, in the three runs | 7c73128f | f6e1fb88 |
| --- | --- | --- |
| the main job's p99 | 27, 31, 43 | 40, 36, 31 |
| its writes' p99 | 37, 54, 63 | 59, 53, 51 |
| CPU of a varied query | 1.88, 2.63, 2.07 | 2.21, 2.94, 2.34 |
| of a short one | 0.92, 1.42, 1.44 | 1.56, 1.59, 1.10 |

A varied query seemed to cost 12 to 18% more. **On an idle host that did not hold.** There 3a4bbd0e ran in the same way:

| in the three runs | 7c73128f | 3a4bbd0e |
| --- | --- | --- |
| the main job's p99, ms | 24.6, 23.2, 23.7 | 23.4, 22.6, 22.7 |
| its writes' p99 | 38.1, 39.1, 39.0 | 27.3, 24.7, 23.8 |
| its busy cores | 2.4 | **2.8, 3.0, 2.8** |
| CPU of a varied query, ms | 1.75, 1.77, 1.96 | 1.98, 1.90, 1.81 |
| of a short one | 0.89, 0.87, 0.88 | **0.97, 0.96, 0.90** |

The main job's further cores were [the writes' further rounds](../one-control-thread.md).
