# R11: a panic or a lasting error ended background work, and the node went on

**Found by** a review of the design. No input is known that causes such a panic.

**Cause.** Nobody awaits a replica's task or a background loop, so its panic was only logged and counted. The node stayed ready while, say, a replica applied nothing. And several loops dropped their errors and tried again for ever.

**Fix.** Those tasks start with `spawn_essential`, whose panic halts the node with the place where the task began. The other zones take over, as after a crash. Requests and connections keep the plain `spawn`, so that a bug in one stops no node.
Loops that dropped errors give them to `Setbacks`. After a minute of nothing but failures it warns, once a minute, and counts the job in `hexad_failing_jobs`.

| option | why not |
| --- | --- |
| Start the task again | Its panic may have left flags set, or state half changed. |
| Fail `/ready` for a lasting error | The same error on every node would take a cluster that answers rightly out of its balancer. |

**Tests.** runtime: `tests/background.rs` tries both mechanisms. No test makes a real loop panic.

**Cost.** A panic that the same data causes on every replica now stops all their nodes, and not just that shard.
