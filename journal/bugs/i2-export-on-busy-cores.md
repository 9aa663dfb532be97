# I2: an export on busy cores can run out of time

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** In seed 5005 of crates/checker/old-seeds.sh on 3cbfda1, exports took 403 to 539 s of the 600 that are allowed, and an earlier one broke off.

**Cause.** The calls that fetch an export's terms inherited its being long, so each of thousands waited behind all other background work on another node.

**Fix.** [The entry node's fetches](../../crates/exec/src/worker/terms.rs) rank as a new query of their own size would. Those of a shard's task still go with the task.

**Runs.** In seed 5005 the slowest of three exports of 18 million triples took 177 s on a8c96f9, and 132 s in a second run. In seed 2003, with 34 million, it took 148 s. All three runs [failed for I1](i1-fault-on-busy-cores.md), and for nothing else.
They were built without LTO, on eight cores of a busy machine. The figures for 3cbfda1 were not measured again beside them. Seeds 1003 and 13004, which have also shown it, were not repeated.

**Cost.** An export's fetches now compete with short queries. Its scans are still background work, so enough overload can still make it run out of time.

**Tests.** `the_text_of_a_long_answer_does_not_wait_for_older_long_queries` in crates/node/src/query/attempts.rs: without the fix the answer takes 4.2 s, where 1 s is allowed. In the scheduler,
`a_long_jobs_small_call_does_not_wait_for_older_long_jobs`. The script in tests/known_bugs is gone. It was no evidence either way: when last run it passed on 3cbfda1 too.

**Attempts to break it.** Six nodes shared one core, with 300,000 triples. Six exports at once were whole within 2.2 s, and their client's short queries were never refused and stopped for at most 0.42 s.
Beside 60 clients that scanned, one export was whole after 4.6 s, and three others got a 429 at once. When a node was frozen for 3 s, the export that was streaming from it broke off, as it does on 3cbfda1, and two others were whole.
