# One read error at a start could hide the only replica that had a write

Status: fixed

Found by: a developer attacking an earlier fix, on real processes

**How it showed.** With real processes. Every log had gone back to before an acknowledged write, and only one node's replica still had it. That replica's manifest could not be opened in the first second of the node's start.
The cluster answered 200 without the write, and gave its commit number to another. The node then read the manifest, and stopped because its folder was of another history.

**Cause.** A node reads the history of its replicas before it meets a peer, and so tells the voters of commits that their logs lack. It passed over a manifest that gave an I/O error, without trying again.

**Fix.** It tries such a manifest for two seconds, like every other file that a start reads (`crates/node/src/replicas/folders.rs`). The log then stops, and `hexad recover` keeps the write.

A manifest that stays unreadable for longer counts as damaged, and [its replica as no copy](../../docs/promises.md#the-faults). It is replaced from the others, even if it was the last to have a write.
To wait for it would let one bad sector keep the whole cluster from starting, although all the logs are sound.

**Cost.** A node with a manifest that stays unreadable starts two seconds later.

**Test.** replicas: `a_passing_read_error_does_not_hide_the_only_replica_that_has_a_write`, which fails without the fix. The case with real processes now holds.

**Attempts to break it.** Only by its author. Another developer read it, and found no fault.
