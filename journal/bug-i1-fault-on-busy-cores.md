# I1: on busy cores, a fault stops reads for more than 2 s

Status: tried

Seeds 5005, 2003 and 1003 now keep the limit, in one run each and by 0.4 s or more. The bug stays open, since an experiment with nearly the same code still broke it.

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

- [The leader paces its rounds](../crates/log/src/voter/pacing.rs) by how long short queries have lately waited for cores, as its own node sees that. The gap is at most 1.5 ms for each replica, and 60 ms.
- While short queries wait, [a step that closes a cycle](../crates/exec/src/coordinator/cycle/closing.rs) must be expected to give up to sixteen times as many rows before it is sampled. A step that *takes* 4,000 rows always is.
- From before: a scan of one graph skips the runs that cannot hold it (`Snapshot::for_graph`). And [admission](../crates/scheduler/src/admission.rs) has a floor: once a node has kept refusing a class of queries under 64 ms for 350 ms, it lets one through at a time.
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

**Runs.** [docs/checker.md](../docs/checker.md#the-runs) has them all. They were built without LTO, and the rest of the machine was busy.

- With the floor alone, seed 5005 **failed** at 3.80 s and seed 2003 **failed** at 2.08 s. On 51750b2, 5005 **broke the limit** in 3 of 13 faults before it was stopped.
- With the fix, the longest stops were 1.48 s in 5005, 1.54 s in 2003 and 1.58 s in 1003. The last two passed.
- Seed 5005 **failed** all the same, on another promise. During `lose-shard`, a query for everything got a 504 after 6 ms, where the checker wants a 503 that names the shard. The checker gives one query in fifty a `timeout` of under 20 ms,
  and `check_without` does not allow for that. The history does not hold the timeout, so this is an inference. The checker was not changed, and the seed was not run again.
- The two experiments **broke the limit** in 15 of 58 faults and in 7 of 73, mostly with the changes partly or wholly off. But in the second one's last 31 faults both were on, and every fault struck the leader.
  Three of those **broke it**, at up to 2.35 s. All three came late in the run, with the backoff left out.

**What is left.** An election still takes 0.8 s of the 2 s, and nothing bounds a join's time on full cores. A leader that holds no replica sees only the queries that enter there. Estimates still count old versions.

**Tests.** In node's overload.rs, `writes_are_committed_in_fewer_rounds_for_as_long_as_short_queries_wait_for_cores` and `a_small_cycle_is_closed_without_further_stages_while_each_would_wait_for_cores`. Each was seen to fail with its change switched off.
From before: `a_class_of_short_queries_is_never_shut_out_but_gets_only_one_through_at_a_time` in admission.rs, and the store's `a_scan_of_one_graph_reads_no_run_that_lacks_it_or_from_which_it_was_cleared`.

tests/known_bugs/I1-a-fault-on-busy-cores.py is a short case that is expected to fail, but that depends on the machine. It has no writers. Lately it held three times of three with the fix, and twice of two on 51750b2, so it does not tell them apart.

**Attempts to break the floor.** Reading found no permit that outlives its query, and the list of floors is pruned at each refusal. A client that does not read its stream can hold its own class's floor, which leaves that class as it was without one.
With six nodes on one core, 60 clients that scanned and a frozen node, nine scans in ten were refused, and no short query was. That run did not show whether the floor was ever used.
