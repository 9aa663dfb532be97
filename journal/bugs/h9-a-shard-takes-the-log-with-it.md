# H9: On six nodes, losing all replicas of one shard stops the other shard too

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** With nodes 1, 2 and 3 killed, every query got a 503, which advised `hexad cluster resume`.

**The cause.** Those nodes are half of the voters. Two shards divide six nodes in two, and one half always has at least half of any set of voters. An explicit error is all that promise 4 asks.

**The fix.** The default stays. The 503 and the README now say that the cluster waits for those nodes. It costs nothing more than [A3](a3-interrupted-resume.md).

**The test.** repair: `the_default_cluster_names_the_nodes_of_a_shard_that_is_down_and_serves_again_when_they_return`. There is no reproduction script.

**Attempts to break it.** Nodes 4, 5 and 6 were killed, nodes 1, 2 and 3 paused, and nodes 1, 5 and 6 killed. Each time a query, a streamed query, an update, a `GET` and a `PUT` got a 503 after 4 s, which named
the three nodes and no `resume`. All the data was there when they returned.
