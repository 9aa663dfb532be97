# I1: on busy cores, a fault stops reads for more than 2 s

Status: tried

**How it shows.** Seed 5005 of crates/checker/old-seeds.sh fails. On 3cbfda1 reads stopped for up to 2.9 s. Answers stay right, and writes keep the limit.

**Cause.** Thirty nodes keep eight cores full, with some sixty threads waiting. A join of five to ten stages waits for the kernel at each, and takes 0.3 to 0.5 s as a rule and often over 1 s, with no fault at all.
A node's reader asks one at a time, so two slow ones in a row are a stop. Long work has 3 to 20% of the cores, and all queries together about 15%, not counting their messages. Much of the rest seems to be writes, the log and the kernel.

There is a second way. Admission goes by an average of past waits, and after an outage one node refused every join for 4 s, while those that other nodes admitted took 0.5 to 1.8 s.

An election takes about half of the 2 s: writes stopped for 0.7 to 1.0 s when the leader was lost. The round that a new leader's first snapshot has gained was not timed by itself. Most of the stops in seed 5005 had no election.

**What was kept.** Neither of these cures it.

- A scan of one graph skips the runs that cannot hold it (`Snapshot::for_graph`).
- [Admission](../crates/scheduler/src/admission.rs) has a floor. Once a node has kept refusing a class of queries under 64 ms for 350 ms, it lets one through at a time.
  Spells of over 1 s in which a node refused all of the small joins fell from 261 to 86, and those of over 2 s from 109 to 40. That is one run of each, and the stops were no fewer.

**Cost.** Under overload, each node may have one more query under way for each client and short class.

**What was tried and not kept.** One build had all of these, and changed between them every 19 s under the load of seed 5005. The times are those of the small joins, over four turns each.

| | median, p90, p99 in ms | main job's queries refused |
| --- | --- | --- |
| the floor alone | 344, 795, 1,464 | 7% |
| long tasks, and the reads of loads and dumps, rest up to three times as long as they ran, by the waits of short queries | 294, 797, 1,524 | 6% |
| also, queries of 16 ms or more are refused at a quarter of the lighter ones' wait | 293, 667, 1,202 | 12% |
| also, a task moves to the background after 2 ms while queries wait | 259, 582, 1,158 | 11% |

A second run gave each node two computing threads instead of one, and had no rests once its turns began. It gave 317, 793 and 1,474 ms with the floor alone, and 274, 618 and 1,088 ms with the last two changes.

So the throttle and the second thread did nothing. Refusing sooner takes a fifth off the tail, but both runs still had stops of over 2 s with it, and it would refuse queries on machines that can serve them.

**Runs.** [docs/checker.md](../docs/checker.md#the-runs) has them all. They were built without LTO, and the rest of the machine was busy. Seed 5005 **failed** on a8c96f9, in 7 of 18 faults and for up to 4.40 s,
and **failed** with the floor, in 6 of 15 and for up to 3.80 s. Seed 2003 **failed** with the floor too, once, at 2.08 s with a deaf leader. On 3cbfda1 it had passed, at 1.29 s,
and one run cannot say whether the code or the conditions made the difference. Seed 1003 was not repeated.

**What is left.** Writers are never refused, and may take what the queries give up. Slowing them for the sake of reads has not been tried.

**Tests.** tests/known_bugs/I1-a-fault-on-busy-cores.py is a short case that is expected to fail. For what was kept: `a_class_of_short_queries_is_never_shut_out_but_gets_only_one_through_at_a_time` in admission.rs,
and the store's `a_scan_of_one_graph_reads_no_run_that_lacks_it_or_from_which_it_was_cleared`.

**Attempts to break the floor.** Reading found no permit that outlives its query, and the list of floors is pruned at each refusal. A client that does not read its stream can hold its own class's floor, which leaves that class as it was without one.
With six nodes on one core, 60 clients that scanned and a frozen node, nine scans in ten were refused, and no short query was. That run did not show whether the floor was ever used.
