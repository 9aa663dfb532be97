# A replica that is late with a commit can still be reported as unreachable

Status: not reached

**How it showed.** Once, on four overloaded cores, a query to a node with 256 shards got a 503 without any fault: a replica had "not yet applied" the last update
([the failed run](bug-a-stage-crowds-itself-out.md)). Overload should be a 429 (P39). This is a way that the fix of [I4](bug-i4-overload-as-outage.md) does not cover. No answer is wrong.

**Likely cause.** A failure counts as overload only if the node's last ping said that it is outrun, or came late. If that ping said that all is well, the failure is unexplained, and four of those give the shard up.
The test shows that this can happen, but not that it is what happened in that run.

**What is left to try.** No fix has been tried. The replica could say in its own refusal that it is merely behind.

**Test.** `ready_replicas_that_are_late_with_a_commit_are_overload` in crates/node/src/query/routing.rs, which is expected to fail.
