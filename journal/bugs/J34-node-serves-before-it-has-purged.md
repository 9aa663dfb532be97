# J34: a node that missed a purge answered before it had purged itself

**Found by** reading the code, and then shown with real processes.

**Cause.** Only `/ready` asked whether the node had missed a purge.

**Fix.** The guard of every request asks too, holds it for up to 3 s, and then gives a 503. `/metrics` and the administrator's paths are exempt. So is a node whose log or erasure cannot be written, since reads must go on when all disks are full.

**Test.** history: `a_node_that_was_away_answers_no_query_until_it_has_purged_itself`.

**Cost.** In a cluster that has had a purge, a node's first requests after each start wait about half a second.
