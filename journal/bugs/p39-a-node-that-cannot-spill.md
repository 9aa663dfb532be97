# P39: a node that cannot spill gives a 503, although every shard is in reach

Status: fixed

Found by: the independent check of the promises.

**How it showed.** One of three nodes fails its writes, and is asked for a sort that does not fit in memory. It answers 503, "no shard can be reached through node 1: it cannot spill". But it does reach the shard:
queries that need no file there get a 200 from it, and the other nodes answer this one. No answer is wrong, and nothing changes. `bfb194b` did the same.

**Cause.** `Budget::cannot_spill` reports the node as unreachable, so that another replica is tried. The node that was asked cannot be avoided, and `routing.rs` then blames the shards.

**Fix.** Other replicas are tried as before. If the query then gives up, and its last failure was a spill, it gets a 429 that names the node and its disk, as [an answer that cannot be spooled](a-bad-disk-blames-the-query.md) does.
A developer who tried to break that found that a shard with one dead replica, and others that could not spill, still gave a 503 if the dead one was tried last. The query now remembers which nodes only failed to spill.
The test of that is `a_dead_replica_does_not_hide_that_the_others_only_cannot_spill` (node), which fails without the change.

**Cost.** None in time. A `stream=true` answer that has begun still ends with a broken connection.

**Test.** memory: `a_node_that_cannot_spill_its_sort_reports_no_shard_as_unreachable`. It fails on `bfb194b`. It replaces the script that showed the bug as an expected failure, with the same demand,
and a smaller sort that is made to spill by `operator_bytes_max`. It also passed with that script's 80,000 triples.
