# B5: a zone that missed a bulk load counted as one of the two zones of later writes

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Zone c was down during a load, came back and began to copy. Zone b went down, and a and c acknowledged writes. With a and b lost, `hexad recover --zone c` refused, and
`--roll-back` dropped the load and every later write. Seed 7011 of the checker failed on it.

**The cause.** The leader answered as soon as Raft had committed, whoever the voters were. A load could commit without a zone, and nothing remembered that.

**The fix** also closes [B6](b6-zone-that-is-still-copying.md), [B7](b7-load-acknowledged-in-one-zone.md) and [B8](b8-retire-ends-before-synced.md). The log's state has a *mark* on each replica that may lack
data, and a *base* for each zone (`state/zones.rs`). A zone is *whole* if every shard has a serving replica there without a mark. A write is acknowledged only when, in each of two whole zones, a voter has synced it in a
log that reaches back to the base (`voter/acknowledgement.rs`). The entry that adopts a load's files marks the replicas that did not get them. A repeated idempotency key, and any step of a load that answers
"committed", wait in the same way.

Where this differs from the design that it was built from:

- The marks are in the log's state and not in the layout, so a restart does not make every node fetch and save a layout. Nodes report their stores to the leader once a second, and at once on a change, and are told their marks and base in reply.
- A report names each store by a random id, which is new whenever one is opened. So a store that is damaged and replaced between two reports is marked all the same, and a late report can set a mark but never clear a later one.
- A load therefore names a commit, and not a layout, from before it asked the replicas. If one has been added or has restarted since, the loader offers its files again.
- A node that is short of room is relieved in two entries (`voter/bases.rs`): one marks the lagging replica, and the next raises the base once two other zones hold every write that may have relied on it. The first is made only while two other
  zones are available, since otherwise it would stop writes and free nothing.
- The design left open when a zone that is being retired stops counting. It now gives up its replicas all at once, keeps its last vote until two staying zones serve every shard, and keeps its replicas for as long as it votes if only one zone stays.
  Otherwise writes would have waited throughout a retirement.
- Answers that wait for a second zone are dropped after a second without one, and their senders ask again. They would otherwise use up the leader's room for records, which repair needs.

**What it cost.** While one zone is down and another lacks data, writes wait for up to 20 s and then get a 503; reads go on. A load is refused while nodes are down in two zones. A node's start takes two or three more commits before it is
`ready`, and each node sends the leader one more message a second. The log's entries and snapshot, the loader's calls and the messages between voters have changed.

**The tests.** replicas: `a_zone_that_missed_a_load_counts_for_no_write_until_it_has_copied_the_shard`, `a_write_that_only_one_whole_zone_has_is_not_acknowledged_when_it_is_repeated`,
`a_node_that_is_short_of_room_discards_nothing_until_two_other_zones_have_it`, `an_idle_cluster_makes_no_commits`; log: `two_copies_that_each_missed_another_load_do_not_make_their_zone_whole`,
`files_are_offered_again_if_a_holder_has_restarted_since_it_was_asked`. The reproduction script showed the bug before, and holds now. The checker's seed 7011 passes unchanged, with its `recover` fault.

**Tests that were steered around it.**

- The simulation now checks at every recovery that two zones could each recover every acknowledged write and load (`two_zones.rs`). One zone fewer will do only if the recovery blames a file
  that the simulation has corrupted: in seed 20131 of the test with several copies, such damage lay unnoticed in a log. With the rule taken out, the new tests of B5 to B8 fail, and so do 8 of 60 seeds of the new scenario. That scenario cuts the power while a zone refills its disks under faults.
- The simulated operator accepted any refusal of a recovery from one zone. It now accepts one only from a zone that is new or being retired, and is not one of those two. A zone that is one of the two must keep every acknowledged write. Bulk loads run
  beside its changes and recoveries.
- The checker's `recover-lagging` kept loads out. They now run. A node that is cut off then misses one, so its zone is rightly not one of the two while the third zone still votes. In that case alone, and only if the refusal names the load's files,
  the fault recovers from the third zone, which has a lagging node too and must keep every write.

With the new commits, seed 44 of `a_recovery_from_one_zone_gives_whole_writes_or_refuses` met [an old fault of the planner](../hunts.md): beside a damaged store lay only the blank target of a copy, and the planner did not offer the one state that was
left, the empty one. It now does, with `--roll-back`.

**Attempts to break it.** On six nodes with slow copies, one node in each zone in turn was killed amid loads and writes and started again, and then all were killed. Each zone was recovered from a copy of its folders: two had all 442
acknowledged writes and 11 loads. For ordinary use, writes, reads and loads ran through growth from three nodes to six, a restart of each node, two outages of a zone, a retirement and a third outage. None of about 490 writes and 24 loads failed.

Later, twelve runs on six real processes had two to four faults each, under writes, conditional `PUT`s and loads: kills, pauses, cuts, empty and old disks, and folders without `shards` or `loads`. A zone was then cut off, all were killed,
and each zone was recovered alone. Every write and load was in two zones, or in one if a disk had been destroyed since, and no write that had got a 4xx or a 503 was in any.
