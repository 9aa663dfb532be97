# H3: the balancer could list one node twice among a shard's replicas

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** By reading: after two copies were joined, a shard could be moved to a node that held it already, and `hexad cluster copies` then never returned.

**Cause.** The balancer did not leave out the shards that the receiving node holds.

**Fix.** It does, and the log refuses any placement that lists a node twice for one shard.

**Cost.** None.

**Test.** node: `a_shard_is_not_moved_to_a_node_that_holds_it`. Every step of the review's model tests now checks the same. There is no reproduction script.

**Attempts to break it.** Twelve nodes with six shards went through 2, 1, 3, 1, 2 and 1 copies, with a node paused during each join. Every `hexad cluster copies` returned within 20 s, the data was whole, and no shard listed a node twice
at the end. The only other place that adds a replica, the repair, passes over a shard that any staying node of the copy holds.

The [random orders](h2-retire-never-ends.md) of 100,000 model clusters included changes of the copies, among joins, retirements and deaths. No review listed a node twice, and each cluster ended with the copies that it wanted.
