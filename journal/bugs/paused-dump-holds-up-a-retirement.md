# A dump whose reader pauses holds up a split, and so a retirement

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** In a variant of [G8](g8-slow-dump-and-a-split.md), on six real nodes. Beside a paused dump, a shard was asked to split, and then one of its nodes to retire. After 80 s the retirement still waited,
and blamed a lack of room.

**Cause.** No split ends while a load is open, and a shard that is splitting does not move.

**Fix.** While a load is open or a hub spreads, a shard that a retiring node holds is not split, and a split of it is called off.

**Cost.** The halves that were built are thrown away, and are built again after the move.

**Test.** replicas: `a_split_that_waits_for_an_open_load_holds_up_no_retirement`, which fails without the fix.

**Attempts to break it.** On nine real nodes, all three shards were splitting beside a paused dump, and nodes of two zones were retired at once. That took 5 s, and the dump was whole.
