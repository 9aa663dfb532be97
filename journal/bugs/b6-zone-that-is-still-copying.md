# B6: a zone that was still copying counted as one of the two zones of a write

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Zone c came back with empty disks and began to copy. Zone b went down, and a and c acknowledged writes. With a and b lost, `hexad recover --zone c` could keep none of them.

**The cause.** A voter counted as soon as it had the log, but an entry is of no use without the data before it.

**The fix** is the rule of [B5](b5-zone-that-missed-a-load.md). It tests what a zone holds, and not how it came to lack it. Every start of a node marks its replicas, and its voter counts only after that entry. So does a store that is damaged or
that the log has left behind. A mark is cleared once the replica has applied that entry and synced its zone's base, and `ready` waits for that. A voter whose log begins after the base does not count either.

The design never marked a silent node, since its disk still has the base. That left one more way to this bug: a machine is lost for good, its neighbour copies the shard, and the zone still counts on the word of the lost disk. So a silent node's replicas are marked
once another is built in the place of one, which happens when it is retired or after `dead_after`.

**What it cost.** As for B5. Writes also wait while lost machines are being replaced in two zones at once. With two zones every refill stops writes, and a shard that is lost in two zones stops the writes to all shards.

**The tests.** replicas: `a_zone_that_is_copying_counts_for_no_write_however_it_came_to_lack_the_data` (empty disks, an old disk, a long outage, damage),
`a_zone_that_is_replacing_a_lost_machine_counts_for_no_write`, `a_voter_whose_log_does_not_reach_back_to_a_lagging_neighbour_counts_for_no_write`; simulation: `two_zones_could_each_recover_every_acknowledged_write_and_load`. The reproduction script showed the bug before, and holds now.

**A test that was replaced.** `after_a_recovery_writes_are_in_two_zones_before_any_replica_has_been_copied` demanded a write while both new zones copied. It is now
`after_a_recovery_writes_wait_until_a_second_zone_has_copied_every_shard`: that write is refused and leaves nothing, one is taken after the copy, and two zones each recover it. At its pace the copy would take many minutes, so the
test raises the pace after the refusal.

These tests also found that a slow `copy_bytes_per_second` could make one chunk outlast its call, so that a copy never ended. Writes now wait for copies, so a chunk holds at most one second's worth.

**Attempts to break it.** In the run described under [B5](b5-zone-that-missed-a-load.md), one node came back empty while another zone was still copying after a missed load. From two seconds after its return, while only one zone was whole,
no write or load was acknowledged.

Twelve later runs, some with emptied and old disks, are described there too. They found nothing.
