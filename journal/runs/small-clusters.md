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
