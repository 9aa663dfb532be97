# H3: the balancer could list one node twice among a shard's replicas

Status: fixed

**How it showed.** By reading: after two copies were joined, a shard could be moved to a node that held it already, and `hexad cluster copies` then never returned.

**Cause.** The balancer did not leave out the shards that the receiving node holds.

**Fix.** It does, and the log refuses any placement that lists a node twice for one shard.

**Cost.** None.

**Test.** node: `a_shard_is_not_moved_to_a_node_that_holds_it`. Every step of the review's model tests now checks the same. There is no reproduction script.
