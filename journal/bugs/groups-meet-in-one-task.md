# With bands, all rows of a `COUNT(DISTINCT)` met in one task

The independent test of the changes for speed found this before it was released.

**How it showed.** On six nodes of 256 MiB, three queries at once grouped 2.2 million rows by a key whose band was one shard. All 24 of them timed out, where the build before answered in 3 s. One node did nearly all the work.

**The cause.** To save a stage, [the planner](../plans-at-size.md) sent the ungrouped rows to their key's shard, and took those shards for many. A narrow band makes them one. Ranking groups before their labels did the same.

**The fix.** Only as many rows go there as one task could take, which is 250,000. More are gathered by hash, as before, so they lose the gain of the saved stage.

**The test** is `distinct_values_of_many_groups_are_moved_once_unless_they_could_swamp_a_task`.
