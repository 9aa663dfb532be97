# A retired replica erased terms before its zone's base had passed the purge

Status: fixed

Found by: the independent test of the core, on real processes.

**How it showed.** A zone of three nodes was down during a purge. One node returned and took over a second one's shard, and then the second returned. With the other zones lost, the recovery gave 0 of 1,000 triples.

**Cause.** Only an assigned replica asked for the base before an erasure. A retired one follows its feed up to the layout in which it learns of its retirement, so it erased, and raised its horizon.
No folder of that shard could then be read at a commit that the third node had.

**Fix.** A retired replica waits before the erasure until the base has passed. The base does not depend on it. If the shard is assigned to the node again, it refuses the erasure and is copied, as any other.
A purge ends no later: it already waited for that folder to be deleted, which takes a later base.

**Rejected.** To link the files aside and erase, as [a replica without a lender](J17-purge-keeps-recovery-from-mending.md) does. That copy is made in the background, and could outlive the replica's deletion with the erased text in it.

**Cost.** The text stays in the retired folder while its zone lags. If it is the parent of a split, a half that no peer can lend is cut from it before the erasure, and needs the log from there on.

**Tests.** replicas: `a_retired_replica_that_missed_a_purge_leaves_its_zone_able_to_recover` recovers an empty store without the fix. `a_purge_ends_and_takes_the_text_from_a_retired_replica_once_its_zone_is_back` shows that the text still goes.
