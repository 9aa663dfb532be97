# A new replica waited for ever for a voter whose disk had stalled

Status: fixed

Found by: the seeded simulation.

**How it showed.** replicas: `a_node_whose_disk_is_sick_is_replaced_and_given_nothing_until_it_is_well` failed with its second seed. The replica that was to replace the sick node's stayed at an early commit, so the zone was never repaired.

**Cause.** A feed races the voters, and says that its entries are trimmed only when all of them have answered. The sound ones had trimmed them. The sick one still had them, and its read of the disk never returned,
while its node went on answering pings.

**Fix.** Once every source has been asked, a feed waits 20 s for those that are silent. Then the replica is copied from a peer if any source said that the entries are gone, and otherwise the race begins again.

**Cost.** A replica may be copied although a very slow voter could have fed it.

**Test.** That test, unchanged. It fails without the fix.

**Attempts to break it.** If no source can ever deliver one batch in 20 s, the race begins again each time, and the replica stays behind and is not ready.
With real processes, a new node took over a shard while one voter's disk was stalled and the others had trimmed their logs.
