# B7: a bulk load exited with 0 while most of its files were in one zone

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** A cluster of one node and twelve shards grew to three zones. A load succeeded while ten shards had no replica outside the first zone, and was lost with that zone.

**The cause.** The log asked, shard by shard, for as many zones as that shard had replicas in. Different shards could also have their files in different pairs of zones.

**The fix.** Terms and runs are adopted only if two zones with a vote are still [whole](b5-zone-that-missed-a-load.md) afterwards (`Zones::objection_to`), and the step is answered only when both have synced it. If the log finds too few zones,
the loader offers its files to the replicas that it had passed over as slow, and exits with 1 after 30 s.

**What it cost.** A cluster that grows from one zone takes no writes or loads from when a second zone has a member until that zone has every shard.

**The tests.** replicas: `a_load_waits_until_a_new_zone_has_every_shard`; log: `the_same_two_zones_must_have_the_files_of_every_shard`. The reproduction script showed the bug before, and holds now.

**Tests that were replaced.** `a_replica_that_is_still_being_built_does_not_stand_in_for_a_serving_one` and `files_are_durable_by_zones_and_not_on_the_word_of_a_replica_that_is_being_built` demanded that a load commit with one serving zone.
They now demand that it waits, unless the cluster has one zone, and keep their other cases. Three tests that expected the answer `Wait` for missing files expect `TooFewZones`.

**Attempts to break it.** Loads ran without pause through two splits, growth to four, five and seven nodes, three retirements, and the loss of a zone after each change of members. None of 44 failed. A recovered zone refused a load while the second
zone was copying, and after that zone had died.
