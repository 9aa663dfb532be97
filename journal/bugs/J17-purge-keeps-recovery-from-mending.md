# A purge kept a recovery from rebuilding the dictionary

Status: fixed, except on a full disk

Found by: reading; the tester of the journal reproduced it.

**How it showed.** A node was killed between an erasure and the trimming of its log. With the other zones and one run of its dictionary lost, no flag could recover it, though the log had every live text.

**Cause.** The run was put together from all the logged terms of its commits, with the erased ones. So its digest differed.

**Fix.** The ids of the logged erasures that the store has applied are left out, whether the log or a lagging replica offers them.

**The replica without a lender** had been away, and erased with its zone's base behind. No commit was then left at which all of the zone's shards could be read, and in a simulation the recovery went back to an empty store.
It now copies itself, by hard links, and erases in the copy. The old folder stays until the base has passed, as after a copy from a peer. If that copy fails for damage, it erases all the same, since it may be the last replica. At first it did so after a disk error too, and the independent test of this fix recovered an empty store after 3 s of a full disk. 4ec476b7 tried again after a disk error, and is undone: on real processes the store was opened anew at its durable commit, the purge trimmed the log, and the last replica never caught up. The simulated test missed that. Left to try: keep the open store and its pin.
Both tests with a full disk are expected to fail. That of 30 s has a second cause: the leader raises the zone's base meanwhile, although node 1 is dead behind it. Why was not traced.
That costs one reading of the shard.

**Test.** `a_lost_run_of_the_dictionary_is_rebuilt_without_the_terms_that_a_purge_has_erased` and `a_replica_that_missed_a_purge_and_finds_no_lender_leaves_its_zone_able_to_recover`.
