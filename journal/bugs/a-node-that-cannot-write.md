# A node that cannot write, but whose disk passes for well, holds up splits and repairs and is never replaced

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** In variants of [G6](g6-failing-disk-blocks-a-split.md) and [G7](g7-failing-disk-is-never-repaired.md), on six real nodes. One node could not open files (`EMFILE`), or make folders (`EIO`), or write
2,000 bytes at once (`ENOSPC` as near a quota, `EIO` or `EFBIG`). Its shard was asked to split. A load was still waiting after 50 s, and a dump after 30 s more.
And a node whose every write failed with `ENOSPC` kept its replica and its vote, although the other node of its zone had room.

**Cause.** A disk is sick only if errors come in every second or its probe of one byte fails, and some errors are not blamed on it at all. Otherwise a build was called off only if the free space was short.
A full disk was never counted as out of action.

**Fix.** A node now goes by the outcome. Once a replica has failed for 10 s to build, open or flush its files, the node counts as having no room, until 30 s after the last failure. Its splits and moves are then called off, and it gets no
replica and no vote. The time for which a node is full, or cannot flush, counts towards `dead_after` while another node of its zone has room for twice its largest replica, and 128 MiB at least. So disks that are all full change no placement.

**Cost.** `NodeStatus` has a new field. A repair may wait 30 s for a node that has just got well. A full node whose zone has room loses its lease as a voter, and so stops being `ready`, after a third of `dead_after`; it still serves reads.

**Tests.** replicas: `a_node_that_keeps_failing_to_build_keeps_no_split_waiting_and_so_no_load`, `a_repair_goes_round_a_node_that_keeps_failing_to_build` and `a_node_that_cannot_write_is_replaced_if_its_zone_has_room`, which all fail without the fix,
and `full_disks_on_all_nodes_of_a_zone_cost_none_its_place`. Six of the real cases were run again: each load ended within 16 s, and the full node was replaced.

**Attempts to break it.** On nine nodes, a retirement and a repair whose first taker failed in those ways went to the zone's third node within 22 s.
A node whose large writes fail while its replicas can still flush is not replaced, and need not be.
A shard whose replicas were all full never moved, which is [fixed](all-replicas-on-full-disks.md).
