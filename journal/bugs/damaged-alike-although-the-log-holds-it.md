# A shard that was damaged alike on every replica stayed out of service, although the log held all of it

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** After 30 small writes, a byte changed in every run on all three replicas. Queries got a 503 for good. `hexad recover` could restore everything, but demanded `--roll-back`, and said that writes would be dropped.

**Cause.** A replica was [mended](b10-damaged-on-every-replica.md) only from its own files and its peers'. Only a node with no folder at all replayed the log from the start.
A recovery took any damaged store for one that might hold later writes, even where its manifest said how far it had come.

**Fix.** Once a repair has failed for want of sound files, the replica reads the shard's feed through (`replicas/replay.rs`). If that reaches back to the first commit and no bulk load went around it, the replica begins again
with an empty store, as on an empty disk. The damaged folder stays until the new one has caught up and synced. The feed is read first because an empty store that could not get to the end would be lent in place of the damaged one, which peers may need.

A recovery no longer doubts a damaged store whose shard it builds again from the log, if the manifest can be read. A store that had come further than the log still needs `--roll-back`, and so does one without a manifest, which might have.

**Cost.** Such a replica reads the log twice. The report on a folder lists its damaged stores in another form.

**Tests.** replicas: `a_shard_that_no_replica_can_mend_comes_back_if_the_log_holds_all_of_it` and `a_recovery_that_builds_a_damaged_shard_again_from_the_log_has_no_doubt_unless_a_manifest_is_lost`. Both fail without the fix.

**Attempts to break it.** The first were kept as tests. After a load, no file of the damaged replicas changes (`a_shard_that_no_replica_can_mend_is_left_as_it_is_if_a_load_went_around_the_log`).
An old log beside a newer, damaged store is still a doubt (`a_damaged_store_that_has_come_further_than_the_log_needs_a_roll_back`).

With real processes, every run was zeroed after a load, a load and a split, a restore, a load that was mostly terms, and a recovery that began a new log. None of those was replayed, and `hexad recover`, tried on three, demanded `--roll-back` or refused.
After writes with a hub, a split or a load small enough for the log, the shards came back exact. So did all that came back in 320 random histories (`shards_that_are_built_again_from_the_log_are_exact`).
Old logs beside newer, damaged stores gave no answer, on one node or three (`a_damaged_store_that_has_come_further_than_the_log_is_not_built_again_from_it`). After a split, the parent's damaged folder still made a recovery ask for `--roll-back`, [which is fixed](damaged-store-that-nobody-needs.md).
