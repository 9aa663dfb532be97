# Exact copies of small hierarchies

**Problem.** At 133 shards, walks of `rdfs:subClassOf` took 32 of a query's 219 [messages](fewer-messages.md). A node's copy was only a hint, so each walk read its edges again on 10 to 70 shards.
And each of 399 nodes made its own copy, with a task on every shard.

| way to know that a copy is exact | verdict |
| --- | --- |
| Every node follows the log for that predicate. | A second kind of feed, with loads, clears and repair to get right. Not built. |
| Each confirmation of a snapshot lists the predicates that changed. | Every query pays, and one in twelve gains. Not built. |
| The shards say whether they changed. | As many messages as reading. |
| **Ask the log's leader.** | Built. It already sees every quad, to find conflicts, and now notes the last commit for each of 4,096 hashes of a predicate. |

The answer is a stretch of commits with equal quads, from the last change to the last readable commit. A copy is exact at the commit that it was read at, and so throughout any stretch that has that commit.
That is a fact about the committed log. So it needs no clock, and a deposed leader's answer is as good as any. A load, any clear, and whatever a new leader cannot recall count as changes of everything.

Without writes nobody is asked. With them a walk costs two messages. After 20 ms without an answer, or after a change, the copy is a hint as before. It is then made again after 32 walks, so a predicate that is
written all the time costs a thirty-second of a copy for each walk, and at most one copy a second. An update's later operations, a list of graphs and a token with limits never use a copy as exact.

**Sharing.** Exactness alone would have gained little in a short run, where a node walks once or twice and so mostly pays for its copy. The first node therefore leaves a copy of up to 32,768 edges on the shard that owns
the predicate, and the others fetch it with two messages.

**Gain.** 31.3 messages became 11.1 with the same build, between a cluster of format 13 and one of 14. A test makes each kind of change. We saw it fail with a build that ignored the start of the stretch.

**What remains.** A `PUT` of any graph ends every copy's exactness. Larger hierarchies are still read by each node for itself.
