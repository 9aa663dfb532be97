# A lost side is not built again if another shard lags behind a load

Status: tried

**How it shows.** A node stops. Another node of its zone adopts the terms of a load, which is aborted, and later loses all three orderings of a side. `hexad recover` does not use that replica, although the zone's files hold every write.
It changes nothing, and `--roll-back` loses writes. This was found by reading, and has been seen only in a test that was made for it.

**Cause.** [A lost side is built](bug-recovery-and-a-lost-side.md) at a commit that every other shard has synced, and the store replays the rest. It cannot replay a load whose staged files are gone.

**What was tried.** Only the like refusal [while a hub spreads](bug-lost-side-while-a-hub-spreads.md) was fixed, by choosing a later commit. That does not help here, since the lagging store has none.

**What is left to try.** The recovery could first replay the log into a copy of the lagging store, and take the side from that. Or it could stage the load's terms again from the store's own dictionary, which knows their commit.
Either needs the plan to know of a repair that depends on the log, whereas a report is now written before any log is chosen.

**Tests.** replicas: `a_lost_side_is_built_again_although_another_shard_lags_behind_an_aborted_load` is expected to fail.
