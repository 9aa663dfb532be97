# M1: a recovery passed over voters that had lost their logs and had no store

Status: fixed

Found by: a review of bca937f.

**How it showed.** Node 3 was down while nodes 1 and 2 acknowledged three writes. Those two then lost `log/voter` and `shards`. `hexad recover` exited with 0, and the three writes were gone.
With `shards` left in place it asked for `--roll-back`, so the worse damage got the milder answer. Voters that never had a replica, as with six nodes and one shard, were passed over too.

**Cause.** `doubt_about_lost_notes` must not blame a voter that has only just started on an empty folder. It took "has no store" for that.

**Fix.** A folder counts if anything shows that it has been in use (`Report::has_been_in_use`): its identity says that it has joined or has lost its log, or it holds an entry or a store.
`has_joined` alone would mend the case, but it is saved only after the node has registered, and a recovery resets it. So the stores stay as evidence, and entries are added.

Letting more folders in has a second effect. The same list says whose notes excuse the loss of one zone's, and a voter on a replaced disk has a new note before it has its entries.
It had been left out only because it had no store yet. So a note now excuses others only if its log is sound in the sense of [M4](m4-recovery-of-a-zone-that-lagged.md).

**Not chosen.** Dropping the filter would ask for `--roll-back` whenever an empty node has been started in a dead voter's place. That folder has lost nothing: the disk before it is absent, which is M4's case.

**Tests.** replicas: `voters_that_have_lost_their_stores_with_their_logs_are_a_doubt`, which fails if reports without a store are dropped.
recover: `giving_up_the_absent_does_not_cover_voters_that_are_at_hand_without_their_logs`, with real processes.

**Attempts to break it.** On real processes, by somebody who had not written the fix. Six nodes of bca937f were killed under writes. The new binary's recovery of one zone was killed and repeated, and so was its undoing. Every acknowledged write was there afterwards,
and after a further recovery in which one zone had old folders of format 12. Nothing broke. A voter without a store was not tried again.
