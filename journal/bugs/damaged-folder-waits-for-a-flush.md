# A damaged folder stayed until the zone's other shards next flushed

**How we knew.** The test that repairs a damaged node of the old folder `killed` gave up, once in three runs, waiting for the damaged files to go. Both replicas had
been copied within a second, at commits 48 and 49. That cluster has `flush_interval=1h`.

**Cause.** A folder that is set aside stays until its zone's base has passed it, and the base is the least that the zone's stores have synced. The replica flushed
its own store, and nobody asked the others. So the folder took its room for up to one flush interval, which by default is 30 s. Nothing was lost.

**Fix.** The node's report names the base that it needs at once, and the leader has the zone flush, as it does for a retiring node. Flushing only the node's own stores
would have passed that test, whose zones have one node each, and no larger cluster.

**Test.** `a_damaged_folder_goes_without_waiting_for_the_next_flush_of_the_other_shards`, on six simulated nodes. It fails without the fix.
