# A replica that is late with a commit can still be reported as unreachable

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** Once, on four overloaded cores, a query to a node with 256 shards got a 503 without any fault: a replica had "not yet applied" the last update
([the failed run](a-stage-crowds-itself-out.md)). Overload should be a 429 (P39). This is a way that the fix of [I4](i4-overload-as-outage.md) did not cover. No answer was wrong.

**Cause.** A failure counted as overload only if the node's last ping said that it is outrun, or came late. A replica that is busy with one commit, or waits for its turn among the node's shards, still takes itself for current.
So its failures were unexplained, and four of those give the shard up. The tests show that this can happen, but not that it is what happened in that run.

**Fix.** The replica [says in its refusal](../../crates/node/src/replicas/behind.rs) whether it is merely behind, and queries and a write's look-ups count that as overload. It says so only if it has been current, its node is in touch with the log
and was applying commits while the reader waited, and its disk has neither failed nor blocked a call for 2 s. Every other case has words of its own, and ends in a 503 as before.

**Cost.** Two counters for each node. A node that gets no commit at all during a reader's 2 s, while its pings are prompt, cannot be told from one that is cut off, and is reported as one.

**Tests.** `ready_replicas_that_are_late_with_a_commit_are_overload` in crates/node/src/query/routing.rs was expected to fail, and passes unchanged. crates/node/tests/replicas/behind.rs has whole clusters:
`replicas_that_are_slow_to_apply_a_commit_are_overload` fails without the fix. `replicas_that_are_cut_off_from_the_log_are_an_outage` and `replicas_whose_disks_block_are_an_outage` fail if every late replica is taken to be merely behind.
The run that first showed it happened once, by chance, and has not been reproduced.

**Attempts to break it.** Somebody who did not write the fix ran nine simulated nodes with twelve shards, so that other shards of a node went on applying commits, and four queries and four large writes after each fault, for four seeds.
Queries got a 503 when a shard's replicas were cut off from the voters (either way or both), had blocked disks, lacked a load that nobody had, or had one such fault each, and when the voters were dead. On full or failing disks they were answered,
and writes got a 503. They got a 429 only while a living replica was starved, and, when starved replicas were then cut off, in the one query that began at the moment of the cut.
After the repair, every acknowledged write was there and no refused one, in all cases but the lost load, which cannot be repaired. No write got a 429: a look-up comes before the append, and waits overload out until its deadline. Nothing was found.
