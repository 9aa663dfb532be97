# A recovery that rebuilt a side lost the tags and the history (J20)

Status: fixed

Found by: a tester of the operator's tools.

**How it showed.** The only surviving replica had lost all three orderings of a side. After `hexad recover`, `at=` and `hexad revert` found no earlier commit. A first change only made it ask for `--roll-back`.

**Cause.** The side was built from one snapshot of the other sides, although those hold every version.

**Fix.** It is built from their versions (`crates/store/src/repair/versions.rs`).

- Stores round commits up in their merges, each at its own time. All are rounded on to the next snapshot that every source retains, so that the two halves of a hub entry's move meet again.
- A store forgets a clear that hides nothing of its own, so the new one takes those of all sources.
- An entry of a hub moves in the first snapshot after the hub began to spread. That is exact unless a snapshot is kept from while it spread.
- If one is, or the layout is lost, the recovery [spreads the hubs in every store](two-lost-object-sides-while-a-hub-spreads.md). It now does so in all snapshots, and the new layout says that they were hubs from the first commit on.

**Not chosen.** [Asking the other shards' object sides](lost-side-while-a-hub-spreads.md) for each version. They do not know when an entry moved whose two ends are both in this shard, and a later split needs that to agree with the other replicas. That look-up is gone.

**Cost.** The hubs are spread in more cases than before, which [takes room](rebuilt-side-needs-too-much-room.md). On a rebuilt subject side a hub's moves look like writes, and [block earlier reverts](hub-move-blocks-a-revert-on-a-rebuilt-side.md).

**Tests.** recover: `a_recovery_that_rebuilds_a_side_keeps_the_tags_and_the_history`, in place of the one that demanded the flag. replicas: `a_side_that_is_built_again_has_every_snapshot_that_was_kept` reads all six orderings of every replica
in every kept snapshot, also after a further split. `a_hub_whose_places_one_store_has_lost_is_exact_beside_a_sound_replica` demanded that the earlier snapshot be gone, and now reads it.
