# I1: on busy cores, a fault stops reads for more than 2 s

Status: tried

Found by: the review of 3cbfda1 that drew up the list of bugs.

The latest causes, their fixes and the runs since are in [congestion.md](../congestion.md). This page has what came before.

**How it showed.** Seed 5005 of crates/checker/old-seeds.sh failed. Reads stopped for up to 2.9 s on 3cbfda1, and for up to 4.4 s on a8c96f9. Answers stayed right, and writes kept the limit.

**Cause.** Thirty nodes keep eight cores full, with some sixty threads waiting. A join waits for the kernel at each of its stages, and a node's reader asks one at a time. So an election of 0.8 s and two slow joins make a stop.
Two things made the joins slow.

1. *Rounds of commits.* Up to 48 replicas, the leader began a round for nearly every write, and every replica hears of every round. At 250 writes a second that was 7,100 fetches and 2,400 jobs for the voters' disks a second.
   The control threads took 1.5 cores, and following the feeds 0.55 more. Queries had 1 to 1.7, compaction 0.3 to 0.7, and flushes and scrubs about 0.1 each. Connections took 1.3, some of it on the control threads.
2. *A plan of fourteen stages.* Estimates count old versions, and the lanes' links change with every write. After three minutes the triangles of 46 rows seemed large enough to be sampled and split, which made fourteen stages of five.
   Most of the stops of over 2 s after that had such a query in them.

**No regression was found.** Under seed 5005, 3cbfda1 and 51750b2 spent the cores alike: 1.4 and 1.55 cores on control threads, 4.3 and 3.3 on ordinary ones, and 22% and 23% of the samples in those threads' kernel calls.
In the first three half minutes, the chains' median was 78, 192 and 386 ms on 3cbfda1, and 98, 117 and 202 ms on 51750b2. Writes were slower by about 10 ms, as the note of each commit explains. Both broke the 2 s.
That is one short run of each, on a machine whose other work varied.

Admission's average was not changed. By reading, it takes in only waits for cores, is at most 1.4 s, and falls by a second each second, so refusals that last need new waits. They became rare once the cores had room.

**Fix.**

- [The leader paces its rounds](../../crates/log/src/voter/pacing.rs) by how long short queries have lately waited for cores, as its own node sees that. The gap is at most 1.5 ms for each replica, and 60 ms.
- While short queries wait, [a step that closes a cycle](../../crates/exec/src/planner/cycle/closing.rs) must be expected to give up to sixteen times as many rows before it is sampled. A step that *takes* 4,000 rows always is.
- From before: a scan of one graph skips the runs that cannot hold it (`Snapshot::for_graph`). And [admission](../../crates/scheduler/src/admission.rs) has a floor: once a node has kept refusing a class of queries under 64 ms for 350 ms, it lets one through at a time.
  Spells of over 2 s in which a node refused all of the small joins fell from 109 to 40 with that, but the stops were no fewer.

One build switched the first two, in a draft form, on and off every 4 s under the load of seed 5005. This is from its third to sixth minutes:

| | small joins: median, p90, p99 in ms | answered, refused a second | small writes: median in ms, number a second |
| --- | --- | --- | --- |
| neither | 354, 949, 3,233 | 54, 3.5 | 50, 198 |
| paced rounds | 135, 451, 1,101 | 108, 0.1 | 89, 156 |
| also no sampling | 58, 316, 935 | 122, 0.1 | 81, 140 |

**Cost.** While short queries wait for cores, and for up to 9 s afterwards, a write waits up to 60 ms longer. Writers that wait for each answer then get about a quarter fewer through.
On busy cores, a cycle from a few rows that meets a hub can get a worse plan. Under overload, each node may have one more query under way for each client and short class. Where no query waits, nothing changes.

**What was tried and not kept.**

- Gaps of 100 and 150 ms took a further fifth or so off the joins' p90, and doubled the writes' time.
- These did little or nothing, once rounds were paced: no scrubs, with flushes in the background; fewer pings, with later hedges and longer sharing of snapshot rounds; sampling a cycle but not splitting it.
- Leaving out the backoff after an outage showed no gain, in a few faults.
- Earlier: rests for long tasks and for the reads of loads and dumps did nothing, and nor did a second computing thread. Refusing heavier queries sooner took a fifth off the tail, but would refuse queries on machines that can serve them.

**Runs.** [runs/checker.md](../runs/checker.md#the-runs) has them all. They were built without LTO, and the rest of the machine was busy.

- With the floor alone, seed 5005 **failed** at 3.80 s and seed 2003 **failed** at 2.08 s. On 51750b2, 5005 **broke the limit** in 3 of 13 faults before it was stopped.
- With the fix, the longest stops were 1.48 s in 5005, 1.54 s in 2003 and 1.58 s in 1003. The last two passed.
- Seed 5005 **failed** all the same, on another promise. During `lose-shard`, a query for everything got a 504 after 6 ms, where the checker wants a 503 that names the shard. The checker gives one query in fifty a `timeout` of under 20 ms,
  and `check_without` did not allow for that. That history does not hold the timeout, so this is an inference. [The checker now records it](../replaced-tests.md#the-checkers-queries-with-a-short-timeout-while-a-shard-is-lost), and in the next run none of 1,662 reads got its 504 early.
- That run, on 2101ca3, **failed** on the limit. Reads stopped for 2.56 s in `kill:leader-zone`, for 2.48 s in `stranger:leader-zone`, and for all 4.69 s of a `no-calls-in:zone`. Writes kept the limit, at 1.74 s.
  In the first, a join that began with the fault took 2.2 s. The longest began 4.6 s after `hard-case` had ended an outage of the whole cluster, while queries still took seconds. The worst node refused four queries of its reader with a 429, and its two joins straddled the window's ends.
- The two experiments **broke the limit** in 15 of 58 faults and in 7 of 73, mostly with the changes partly or wholly off. But in the second one's last 31 faults both were on, and every fault struck the leader.
  Three of those **broke it**, at up to 2.35 s. All three came late in the run, with the backoff left out.

**What is left.** An election still takes 0.8 s of the 2 s, and nothing bounds a join's time on full cores. A leader that holds no replica sees only the queries that enter there. Estimates still count old versions.
See also [the next section](#the-backlog-of-an-outage).

**Tests.** In node's overload.rs, `writes_are_committed_in_fewer_rounds_for_as_long_as_short_queries_wait_for_cores` and `a_small_cycle_is_closed_without_further_stages_while_each_would_wait_for_cores`. Each was seen to fail with its change switched off.
From before: `a_class_of_short_queries_is_never_shut_out_but_gets_only_one_through_at_a_time` in admission.rs, and the store's `a_scan_of_one_graph_reads_no_run_that_lacks_it_or_from_which_it_was_cleared`.

tests/known_bugs/I1-a-fault-on-busy-cores.py is expected to fail. It has thirty nodes on one core, with joins and writers, and cuts off the leader again and again for up to three minutes. It adjusts its load to the machine, and counts a fault only if no node stopped
for over 1.5 s just before it. It showed the bug in eight runs of eight, at 2.01 to 2.97 s and by the seventh fault. It works near the edge of overload, where stops of over 2 s also occur without a fault, so it shows the bug and does not measure it.
It replaces a case with look-ups and no writers, which had ceased to fail even on 51750b2. [A copy without the fault](../replaced-tests.md#the-case-of-i1) has failed too.

**Attempts to break the pacing and the plans.** None succeeded. Twelve nodes with 42 replicas had three cores, two plain writers, and three writers of one counter. *Forced* is a development build whose measured delay is always at its maximum.

| plain writes: median, longest in ms | 51750b2 | 2101ca3 | forced |
| --- | --- | --- | --- |
| calm | 15, 40 | 15, 98 | 62, 75 |
| 60 clients that only read | 57, 132 | 68, 181 | 69, 239 |
| the same, and the leader freezes | 92, 717 | 64, 649 | 70, 718 |
| 6 to 9 s after those clients stop | 19, 38 | 14, 41 | 61, 74 |
| a follower that is frozen four fifths of the time | 23, 75 | 28, 83 | 61, 93 |
| such a leader | 128, 441 | 204, 440 | 121, 241 |

- So readers can slow every writer, but only by the gap, and that ends within about 6 s. The cluster had no tokens; the delay is taken over all clients, whatever their roles. A second run of 2101ca3 was much the same.
- The counter was exact. Single updates of it lost to their rivals for seconds, with and without the pacing: up to 6.9 s on 51750b2, 5.0 s on 2101ca3 and 4.8 s when forced.
- A load of 100,000 triples took 1.4 s when forced, against about 1 s. Beside the 60 readers it took 18 to 30 s, and 29 s on 51750b2.
- The forced build passes the differential tests. Of 96 cycles on skewed graphs it sampled 2 where 51750b2 sampled 23, and both gave the answers that were computed separately.

**Attempts to break the floor.** Reading found no permit that outlives its query, and the list of floors is pruned at each refusal. A client that does not read its stream can hold its own class's floor, which leaves that class as it was without one.
With six nodes on one core, 60 clients that scanned and a frozen node, nine scans in ten were refused, and no short query was. That run did not show whether the floor was ever used.

## The backlog of an outage

**How it showed.** The fault that follows `hard-case` in seed 5005 had the longest stops: 4.69 s on 2101ca3, and 2.32 and 3.07 s on bfb194b. Some 200 queries were admitted within a second of the outage's end, and none of those that had waited was refused.

**Cause.** There were two.

1. Admission's backoff counted only the wait for a query's own snapshot. But a node that is out of touch, or that is shown any token but the first, asks the log *before* that, to learn who may do what. So does a stream.
   Those queries waited out the outage unseen, and then all started at once.
2. Once that was mended, the backoff still let in twice the usual rate, besides the new queries. Nodes that have just started serve about half of it, and their delays took over a second to show that.

**Fix.** The earlier waits count too. And a query that was held up for 1.3 s or more [waits for a turn](../../crates/scheduler/src/admission.rs), of which each node has one for each core. It waits 1.5 s at most, and then meets admission as usual.

**Cost.** Such a query is answered up to 1.5 s later than the backoff alone would make it, and the two together take at most half of its remaining time. On full cores more of them get a 429. Updates are not affected, and the turns do not apply after a mere election.

**Tests.** access: `queries_that_waited_out_an_outage_for_a_token_or_a_stream_give_way_to_new_ones`, which fails on bfb194b. In admission.rs, `the_backlog_of_an_outage_takes_turns_but_waits_for_no_long_query`, which fails with the turns switched off.

**Attempts to break it.** None succeeded. Somebody else read it: both waits are bounded by the deadline, and a turn ends with its query. A client that does not read its stream can keep a turn, which delays the others by the 1.5 s at most.
Plain and streamed queries with tokens were also part of [the runs for I3](i3-writers-refused.md), where none outlasted its timeout by more than 0.05 s.

**Runs.** [runs/checker.md](../runs/checker.md#the-runs) has them all. Seed 5005 **failed** again, in 7 of 23 faults. After its first `hard-case`, most joins took under 0.5 s within 2 s of the first write, where that had taken 4 to 7 s, and the next fault stopped reads for 0.83 s.
After the second it stopped them for 3.23 s. That was the worst run so far by the number of breaches. The machine's other 24 cores had some 200 threads waiting, and about one of the run's eight cores stood idle while its own threads waited.
It also had the longer gaps described below. So the run does not show how much the fix gains, or that it loses nothing.
Without those gaps, seed 2003 passed at 1.85 s. Seed 1003 **failed**, with one stop of 2.22 s, whose joins no outage had held up, and with two 503s from full disks that have nothing to do with this bug.
Seed 5005 then **broke the limit** in 6 of 23 faults, at up to 4.24 s, and was stopped unchecked. Three of those came just after an outage of the whole cluster, so its backlog is still not harmless.

**What was tried and not kept.**

- *Longer rests for merges while short queries wait.* After a large load all replicas merge at once, and their threads of low priority together took up to 2.5 cores. With rests that stayed under one core, but a store then had twice as many runs, and joins were slow for longer.
- *Gaps of up to 150 ms between rounds, where reads wait for over 60 ms.* Switched on and off every 4 s, they moved the joins' median from 113 to 106 ms and their p90 not at all. On full cores they doubled the writes' time.
- *The kernel's settings,* switched every few seconds. Slices of 0.3 ms made the joins' median 477 ms against 275. Slices of 10 ms, `SCHED_BATCH`, a higher priority for control threads and the lowest for `load`, `dump` and `backup` did little or nothing.

**What is left.** The other stops come in spells in which small joins take 0.5 to 1 s without any fault. Admission allows that much, and an election with two such joins is over the limit.
One cause of those spells is now measured. Once merges have mixed a small named graph into the large runs, a `GET` of it scans them all again, for about 500 ms, and so can the `ASK` before a `PUT`. Together they took a third of all the queries' CPU time.
They cost 5 ms at other times, so by reading they often start in the joins' class, and a shard's part is too small to be moved down. [Those scans are cheaper now](#scans-of-small-graphs). A rank by the whole query's cost was not tried.
The election was left as it is. Old versions cost little here: a small join took 4 to 6 ms of CPU time throughout the first four minutes.

## Scans of small graphs

**Cause.** A scan of one graph left out only whole runs. In a run that had any of its quads, it decoded and merged every entry, and then threw nearly all away.

**Fix.** Each block has a column of graphs already. [A block that does not mention the graph](../../crates/store/src/scan/search.rs) now gives only its last entry, which keeps a batch's work bounded. No format changes.
A block with any version or tombstone of the graph is read as before, so no answer can change.

Beside two million other quads in the same runs, a `GET` of 1,200 triples took 8 ms of CPU time where it had taken 31, and gave the same triples. That is one run of each build, of 40 requests.
Every block is still fetched, so the cost still grows with the store. The queries' share of the CPU under seed 5005 was not measured again.

**Cost.** A long scan of one graph looks at the graphs of each mixed block, up to the first that matches.

**Tests.** The store's `a_scan_of_a_small_graph_decodes_little_of_the_large_run_that_it_shares`, which reads 41,800 rows and fails without the change. The random histories now also compare each graph's scans by keys and as sums.

**Runs.** Seed 5005 **broke the limit** again, in 2 of 21 faults and for up to 3.38 s, and was stopped unchecked. [runs/checker.md](../runs/checker.md#the-runs) has the run.
Both stops came in the fault after `hard-case`, among joins of 2 to 7 s and 429s. The two runs before broke it in 6 and 7 of 23, but one run does not show a gain.

## The latest runs

On `1b3696b`, built with LTO as a release is, seeds 5005 and 1003 **passed** once each, with CI running beside them. Shortly before, without LTO and at a load of 120 to 260, seed 5005 had **failed** three times, at up to 4.24 s, and 1003 once.
The builds and the machine's load both differ, and 5005 has kept the limit once before and then broken it. So this shows no cure.

Those runs led to [a stop of writes that needs no busy cores](writes-wait-for-a-deaf-voter.md), which is fixed. It does not explain the stops of reads.

**What was tried and not kept.**

- *A leader that steps down after 0.6 s without answers,* where Raft takes 0.5 to 1 s. It gains at most 0.4 s, and only if the leader is heard but hears nothing. On full cores it could depose leaders that are only slow, and that risk was not measured.
- *A case that tells the bug from overload,* by counting a stop only if one round before it and two after it, at the same rate and without a fault, stay under 1.5 s. On `1b3696b`, at a load of up to 265, it reported the bug in one run of two.
  So did a copy without the fault, at 2.88 s. That is no better than the present case, which therefore stays, with [its known weakness](../replaced-tests.md#the-case-of-i1). Neither outcome of it fails CI.

## After the early refusals were mended

Many stops were 429s, because the checker's one client [was taken for a flood](../early-refusals.md). With that mended, eight faults of `no-calls-in:zone` and `mute:node` stopped reads for at most 1.34 s, without a 429.
The longest struck the leader's zone, and was an election. We found no other time-outs in sequence.

The three seeds themselves were not run. Smaller copies, with 3 million triples on six cores of a machine with a load of 60 to 220, **all failed**: 1003 in 2 faults, at up to 3.5 s; 2003 in 5, at up to 4.8 s; and 5005 in 8, at up to 6.2 s. None lost a write or gave a wrong answer.
In those of 1003 and 5005, some joins took seconds just before each such fault. The cores were full, with 40 to 100 threads waiting. The main job repeats a query elsewhere after 0.5 s, so it then sends twice its rate, and admission now bears that for longer. **That may make these spells worse than they were.**

A background thread waited 30 to 100 times as long as it ran, and an ordinary one 10 to 17 times. So a hog's short queries now stay on the ordinary threads. The copy of 5005 still had six stops of over 2 s before it was ended, which shows no gain.

## The three seeds on 67ca1f84

Once each, unchanged, without LTO, on eight cores of their own. Other checks shared the disk, and a build may have shared the cores. **All three failed,** on this limit alone.

| seed | faults with a stop of over 2 s | the stop of reads |
| --- | --- | --- |
| 1003 | `mute:node` | 4.5 s |
| 2003 | `kill:node`; `mute:leader` | 2.0 s; 2.6 s |
| 5005 | `no-calls-in:zone`, twice | 4.5 and 4.4 s |

Seed 5005 had 14 such faults on 780f4d12, but no stop was then over 3.2 s. Three of these stops **lasted exactly as long as their fault,** while writes went on after about a second.
We took that for a call which is not tried elsewhere. [When they were reproduced](../congestion.md), such stops had begun before their faults.
