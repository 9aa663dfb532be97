# A shard's last replica was refused the entries that its zone had kept

Status: fixed

Found by: the simulation's `a_cold_start_goes_on_without_lost_members_but_not_from_old_copies`, seed 0.

**How it showed.** After `retire --lost`, a shard stayed down for good, against P124. Its last replica was at commit 42 of 161. The 503 advised `recover --roll-back`, although nothing was lost.

**Cause.** A voter keeps the log from its zone's base on. But it answered `Gone` for whatever the leader had allowed to be trimmed, since a copy is faster than so long a replay. Here nobody was left to lend a copy.

**Fix.** Once a copy has failed, the replica follows with `FetchKept` (format 14) until it is current, and any voter serves what it still has. A replica that gets past the commit that it lacked also stops saying that it lacks it.

**Why the replay is right.** The refusal was only for speed. These are the same committed entries, applied by the same code, with the same checks of terms and limits on memory. Hubs are judged as of each commit.
A load whose files are missing, or do not fit the shard, stops the replica before that commit, as it always did.

**Not chosen.** Without the refusal, every replica that was long away would replay the log from a voter's disk in place of copying.

**Left.** In format 13 the old behaviour stays. A 503 used to advise `--roll-back` between the failed copy and the first replayed commit (J60). It now waits until the replay has failed too. That moment has no test.

**Tests.** replicas: `a_replica_that_no_peer_can_replace_catches_up_from_the_log_that_its_zone_kept`, which fails without the fix, and `the_log_that_a_zone_kept_takes_no_replica_past_a_load_whose_files_it_lacks`.
