# I4: overload is reported as an unreachable shard

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** With far too much work for the cores and no fault, some queries got a 503 among many 429s. With 60 nodes on one core, 480 readers and 60 writers for 25 s, 41fd22b gave
88 of them in 2,560 answers: 75 named a shard, and 13 the commit log. The same case gave none in 2,340 with the fix. Each was run once, and the run with the fix came before a last change to how the voters are asked.

**Cause.** Signs that are good enough to go round a node were also taken as proof that it is gone. There were four ways. The first and last showed in that run, and the others were found by reading.

1. A query that admission refused got a 503 if the pings to all replicas of some shard were later than 100 to 600 ms.
2. A query gave a shard up once each replica had failed it and was late with a ping, or had failed it four times. But a starved node fails attempts too: its connection for queries falls silent, its rows
   come late, or its queues are full. And a replica that is a second behind the writers says that it is not ready, which counted as a failed ping.
3. A write's look-up of its terms took the same failures for an outage.
4. The log's client gives up after 4 s, whatever the reason.

**Fix.** [The failure detector](../../crates/scheduler/src/peers.rs) now has a stricter verdict for what a client is told. A node is *lost* if it refuses connections, or has been silent or unfit for 2 s.
Where some peer has been late with two pings in a row, that grows to eight times their delay, and 8 s at most. A node that wakes from a freeze is late only once, and changes nothing.
A node is *late* if it answers, and either pings are late, its queues are long, or it says that only the writers have left it behind.

- A refused query that sees a shard in doubt waits until one replica answers or all are lost.
- A query that late replicas keep failing gets a 429, and a write goes on trying.
- If the log has not answered while pings are late, [the voters are pinged](../../crates/node/src/late_log.rs). If a majority answers, it is overload.

**Cost.** The answer to a ping has one more field. On starved machines, a shard that is paused or cut off is reported after up to 8 s instead of about 3, and a log after 7 s instead of 4, so a request with a short timeout
gets a 429 or a 504 first. A replica that answers pings and fails queries for another reason, such as a cut in one direction, passes for late as long as the overload lasts.
A node that gets no core at all for those times cannot be told from a frozen one, and is reported as one. The run on 999 nodes has not been repeated.

**Tests.** In crates/node/src/query/routing.rs: `a_refusal_names_a_shard_that_is_lost_and_not_one_whose_pings_are_late`, `replicas_that_fail_for_having_too_much_work_are_overload_and_broken_ones_are_not` and
`replicas_that_seldom_get_a_core_are_overload`. In late_log.rs: `voters_that_are_late_are_overload_and_lost_ones_are_an_outage`. In peers.rs: `a_peer_is_given_up_later_while_pings_are_late_but_not_because_one_was_frozen`.
The third way has `a_write_waits_for_replicas_that_have_too_much_work_but_not_for_broken_ones`, in crates/node/src/write/dictionary.rs. It fails without either half of that fix.

**Attempts to break it.** Clusters of 12 and 36 nodes ran on one busy core, with 40 and 240 clients, and a shard or most of the voters were paused, cut off or killed, in ten runs. No 429 came later than 2 s after the fault,
and every 503 named the shard or the log. The slowest took 22 s, where answers took up to 17 s. A write that was on its way to the leader waited out its timeout and got a 504, as it always has.

Two outages of the log did pass for overload while pings were late, because most voters answered them.

- After a cold start the log waited for a dead voter, and the 429 hid the text that names it. A voter that says that it has restarted, or cannot write, now does not count towards the majority
  (late_log.rs: `a_log_that_waits_for_a_dead_voter_is_an_outage_even_while_pings_are_late`, which fails without that).
- With the voters cut off from each other, but not from the other nodes, 221 queries got a 429 and 291 the 503. Only the 503 came once the queues had emptied. From outside, such voters look like ones that are too
  starved to elect a leader. So before it gives that 429, a node now has each voter ping the others (`Peers::are_parted`). If none reaches a majority, and a majority says so, the 503 stands
  (late_log.rs: `voters_that_are_cut_off_only_from_each_other_are_an_outage_even_while_pings_are_late`, which fails without that). It costs a new message, `peers.reaches`, and for each such
  refusal one more round trip and a ping between each two voters. In that case on 36 real nodes, 61 queries got the 429 before, and none does now.
With real processes and three voters cut off only from each other, reads through a voter and through another node got a 503, and so did a write.
