# A recovery demanded `--roll-back` for a damaged store that it did not need

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** A shard was split, and the parent's folder, which is kept for a while, was damaged. The halves and the log held every write, yet `hexad recover` said that the folders might hold later ones.
So it did for a replica beyond repair beside a sound one of another zone.

**Cause.** A damaged store was harmless only if [that very shard was built again from the log](damaged-alike-although-the-log-holds-it.md).

**Fix.** A damaged store is no doubt if every shard reaches the newest commit, and the store's manifest shows that it had come no further. A parent needs no manifest for that, since it takes no commits once its halves serve.
Any other store without a manifest is still a doubt. The command names the damage, and says that nothing is lost.

**Cost.** None.

**Tests.** replicas: `a_damaged_parent_is_no_reason_to_roll_back` and `a_replica_beyond_repair_is_no_doubt_if_a_sound_one_reaches_its_last_commit`, which both fail without the fix.
`a_damaged_store_that_has_come_further_than_the_log_needs_a_roll_back` still holds. On real processes, bfb194b demands `--roll-back` for an emptied parent, and the fix recovers every write without it.
