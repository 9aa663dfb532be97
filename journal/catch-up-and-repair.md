# Catch-up and repair

**Problem.** A replica can be new, empty, rolled back, too far behind, corrupt, or without the files of a bulk
load. Six remedies would be six rarely run paths.

## One remedy

Replay the log if it still has what is needed; otherwise copy a peer's whole checkpoint and replay from there. An
empty store is simply a replica at commit 0. A rolled-back one needs no detection at all: it answers a read only
once it has applied the commit that was asked for.

Repairing only the damaged file would be cheaper, but replicas flush and compact at different times, so no peer
has that file. One flipped bit thus costs a copy of the shard: at the default pace and the largest default shard,
three minutes. Keeping replicas identical byte for byte would make them all compact at once, which is the worse
price.

The new folder has a name of its own, since a compaction may still be running in the old one, and the old one is
kept until the new one is whole. Each file is verified as it arrives. With no peer to copy from, a node reads its
own files once more in full, in case the failed read was a passing fault.

## A copy that outlasts the log: rounds, or a pin

The log is trimmed behind what two zones have synced, and does not wait for the third. By the time a long copy
has arrived, the commits after its checkpoint may be gone.

**Rounds** (12307d0), as in the live migration of virtual machines: borrow a newer checkpoint, fetch only the new
files, and repeat until a round is short. It needs nothing from the log. I expected the rounds to shrink quickly.

They never did. `a_copy_that_is_cut_short_by_either_side_starts_again` has a slow link and steady writes, and
after two simulated minutes the replica was at commit 2,126 of 3,819. A round must fetch not what was
*written* meanwhile but what was *compacted*, and one large merge makes the whole shard new again. In production
that would have appeared only with large shards under load, which is when a repair matters.

**A pin** (d07cc90): the borrower asks the leader twice a second to keep the log after its checkpoint. Each byte
is copied once, and the same test passes unchanged. The cost is disk on the voters, so a pin lapses ten seconds
after its node falls silent, and gives way when the log reaches half the size at which it would refuse writes.

Spooling the feed to the borrower's disk would have spared the voters, at the price of a second way of applying
commits. It was not built.

## Who counts the silence

Only the leader watches for dead nodes, and each new one began `dead_after` again. That is probably why an overloaded cluster of
1,000 nodes never began a repair. Putting suspects into the layout would have sent every suspicion to every node, and
having all voters watch would have made five times the questions. Instead the leader tells the other voters, after each review, for how
long it has watched each silent node (42d83ed). Only watched time counts, so an hour without a leader condemns nobody.

On 250 nodes over ten VMs, with 100 million triples and `dead_after` at 30 s, a machine with 25 shards and a voter was frozen for good
(9ce8d1b; `hexad bench --rate 100 --failover 0.5`; one run). Its shards were assigned after 32 s, and all served again after 60 s. The
cluster was overloaded throughout, from before the fault, so copying is not starved by itself. The 25 copies took up to 13 s, side by side.

## Disks that fail

A failed flush loses nothing, since the deltas stay in memory and the log keeps their commits. The replica goes
on serving reads, refuses writers' look-ups, and tries again with new files, because a second `fsync` of the same
file proves nothing. If only one replica is full, writers go to the others.

## Do the tests notice?

The simulated tests passed almost at once, which proves little. So I planted twelve bugs, one at a time, and ran
`cargo test -p hexad-node --test replicas` with its two default seeds.

| planted bug | caught at first | now caught by |
| --- | --- | --- |
| move a hub's entries without checking that they are still there | 11 tests | |
| cut a half without regard to hubs | 3 tests | |
| answer a read before its commit is applied | 5 tests | |
| tell the log that a look-up is newer than it is | 2 tests | |
| delete an old replica at once | 1 test | |
| let a replica serve before it is built | no | `the_last_replica_serves_throughout_its_move_…` |
| delete an old replica before two zones have synced | no | the same |
| report as durable what is only applied | no | `the_log_keeps_what_no_replica_of_a_shard_could_sync` |
| copy without verifying | no | `damage_that_a_lender_has_not_noticed_is_not_copied` |
| copy without syncing | no | `a_node_with_an_old_disk_is_copied_…` |
| leave a hub's local entries unmoved | no | `a_split_that_was_called_off_…` |
| let the log be trimmed past what a half has synced | no | `the_log_keeps_what_the_halves_of_a_split_have_not_synced` |

Seven of twelve survived, although one of the tests throws random faults at moving shards. The reason is the
same for most: three copies and self-repair hide a bug that costs only one copy. Each needed a test that first
takes the other copies away. For the last I long looked for a power cut at the right moment. It was simpler to hold a
split open, and ask the log each second for what the halves would need.
