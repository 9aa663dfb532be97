# PL1, PL2, PL8, PL9: Copies and merges split and moved shards

**Found by** the run with default settings on 99 machines, and reproduced by the independent test of placement.

**How it showed.** With bands and disks that were 60% full, 40 queries a second turned five shards into seven, or moved three. A merge split one without any query. After two nodes died, a lost shard was split for good, although it fitted once the extras had gone.

**Cause.** The leader took the free bytes of one review for the node's room. It added back only finished extras. A dropped extra also kept its files until its zone's base had passed, and the base stands still while the zone lacks a shard.

**Fix.** A node reports what it will have free at rest, and crowding must have lasted for three minutes: see [the design](../placement-at-rest.md). A repair counts an extra's room as free, and an heir is placed before any other shard.
A replica that was only ever an extra is deleted without the base, once its own zone and another have sound replicas. A cut copy is no longer kept for a replica that has been given up.

**What failed.** The second test of placement found three faults in this fix:

- A band that grew from 65 to 80% of its disk within the three minutes had no room left to split, and its loads were refused for good. Growth is not passing, so a node whose shards have grown by 4% since it was last uncrowded now waits six seconds. A merge adds to a store while it runs, so one on all replicas of a nearly crowded shard can pass for growth. The node also kept the shard that had split or moved for `query_time_max`, and still refused loads. It now deletes that as soon as a load lacks room, which can fail a streamed query that began before the move.
- One missed review began the three minutes again. A silent node now keeps its age.
- After a restart, a node cannot know that its extra was never more, and keeps it until the base has passed. The repair that needs its room then waits about 20 s, until the other two zones vouch for the history. **If a second zone lacks a shard too, it does not end, and that is still open.**
  Counting such an extra as kept was tried and undone. The case still failed, since the other zones had no room to split the shard, and with one broken zone it would split a shard for good. The cure is to note on the disk that a folder was only ever an extra.

**Cost.** A node that other files have crowded is relieved three minutes later. With bands, during a repair or beside an extra, a node lists its shards' folders every two seconds. Format 18 adds three fields to a node's status.

**Tests.** `crates/node/tests/replicas/at_rest.rs` has copies of 90 s and more on disks that are 36 to 75% full. `crates/node/src/placement/review/tests/passing.rs` has the times.
