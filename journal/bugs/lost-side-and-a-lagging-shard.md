# A lost side was not built again if another shard lagged behind a load

Status: fixed

Found by: a developer, by reading.

**How it showed.** A node stops. Another node of its zone adopts the terms of a load, which is aborted, and later loses all three orderings of a side. `hexad recover` did not use that replica, although the zone's files held every write.
It changed nothing, and `--roll-back` lost writes. This was found by reading, and has been seen only in a test that was made for it.

**Cause.** [A lost side was built](recovery-and-a-lost-side.md) at a commit that every other shard had synced, and the store replayed the rest. It cannot replay a load whose staged files are gone.

**Fix.** If the store could not go back so far, or not get forward again, the others catch up instead (`crates/node/src/recovery/catch_up.rs`). One ordering of each lagging store is copied, the log is replayed into the copy, and the side is taken from that.
This need not wait for the plan's choice of a log. The damaged store holds only commits and knows their Raft terms, so any intact entry with such a number and term is right. A copy goes no further than an entry that no log at hand has,
or a load whose files are not intact beside the lagging store. Those logs and files must be on the same machine, or in a folder that `--log-from` names.

**Cost.** Room for one ordering of each lagging store, and two more readings of the entries that it lacks. Only that recovery pays it.

**Tests.** replicas: `a_lost_side_is_built_again_although_another_shard_lags_behind_an_aborted_load` and `a_lost_side_gets_the_loads_deletions_and_clears_that_another_shard_has_missed`, which are both refused without the fix,
and `a_lost_side_is_not_taken_from_a_shard_that_cannot_replay_a_load`. It has not been run on real processes.
