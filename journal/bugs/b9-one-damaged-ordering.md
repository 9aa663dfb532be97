# B9: one damaged ordering of six made `hexad recover` give up the whole shard

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Two zones were lost, and one byte had changed in an index file of the third. The recovery was refused, and `--roll-back` kept nothing of that shard.

**Cause.** A store was verified as a whole, and one that failed was left out.

**Fix.** `DamagedStore` (`crates/store/src/repair`) checks each run. The three orderings of a side hold the same entries, so a damaged one is built again by an external sort of a sound one.
Every version and tombstone keeps its commit, so the store can still be rolled back. The result is read back, and its count and the sum of its entries' hashes must equal the source's.
The manifest now says which ordering each run belongs to, since a run whose root is damaged cannot. The manifest's file also holds two copies, so a flipped bit there is repaired too.
The recovery builds the new store in `recovery.part`, says so, and needs no `--roll-back`.

A damaged dictionary is [mended from the log and from other replicas](recovery-and-damaged-dictionaries.md), and refused by name if that fails. So is a damaged file of a load that is staged and not yet adopted.

**Cost.** The manifest's format changes, and it is twice as long. A repair takes a sort of the ordering, 5.5 MiB of memory, and three times the ordering's room.

**Tests.** replicas: `a_zone_with_a_damaged_ordering_is_recovered_with_everything`. store: `a_repaired_store_has_every_snapshot_that_the_damaged_one_had` compares all six orderings with a model, at every commit
of random histories with clears, loads and merges; `a_large_ordering_is_sorted_in_several_passes`, and the rest of `repair.rs`. The judge of the simulation's recoveries is [stricter](j4-simulation-seeds.md) now.

**Script.** It exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** With the real binary: an ordering's file deleted, emptied, cut in half, and with a changed footer. Each zone was recovered whole, without `--roll-back`.

With real processes, four of a load's six orderings were changed, deleted or overwritten with another's file, in five combinations. Four recoveries gave every ordering back, and one was refused. It had lost a whole side, which is [now built again too](recovery-and-a-lost-side.md).
