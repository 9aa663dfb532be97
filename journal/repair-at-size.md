# Repair at full size

**Problem.** A lost shard of 10.8 GB took 200 s to copy, at a fixed 48 MiB/s with one chunk in flight, and then a pass to verify it. If no single node had room, it [was not rebuilt at all](bugs/n6-lost-shard-is-not-rebuilt.md).

## In parts

A replica that is spread over nodes would have been a new thing for routing, the feed and recovery. A split is an old one. So the zones that still have the shard split it without the dead node, and each half is
an ordinary lost shard. That became affordable when [a split stopped needing twice the disk](pieces.md#splits), since the survivors' disks are as full as the zone's that lost it.

Shards are never joined, so the review splits only if at most eight parts would all fit, two other zones have it, every node of the zone is ready or given up, and nothing is being copied there. It remembers nothing:
if room turns up, the dead replica counts again and the split is called off.

A copy used to need a quarter more than its size. On 24 GB with 10.8 used, that is 13.5 GB of 13.2, so every loss would have cost a split. The margin now ends at 1 GiB.

## The pipeline

A window of chunks within one file would have needed a new message, since only the lender knows the size of a chunk. Fetching eight *files* at a time needs none, works with lenders of format 13, and
also overlaps each file's sync and verification with the others' transfer. Syncs go one at a time, so the commit log queues behind no more than before.

The default pace is 256 MiB/s. Either node falls back to the old 48 MiB/s while its short queries wait over 5 ms for a core. Running the copy at the lowest priority instead would have starved it just when a
dead node has overloaded the rest. Nothing senses a saturated network or disk.

625 MB over loopback on a busy machine (`scripts/shard-costs --steps rebuild`), with about 0.8 s for the node's start:

| | default pace | no limit |
| --- | --- | --- |
| one chunk in flight (6b40646) | 16.8 s, once | 3.2 s |
| eight files | 3.4 s | 1.6 s |

So the pace is most of the gain on one machine, and the pipeline doubles what is possible. It matters more as round trips grow.

## Damage

A node without room for a second copy repairs a replica from its own files. Its sort now gives up its scratch runs piece by piece, and from a donor it fetches only the manifest, files with the
checksum of a damaged one, and the dictionary's pieces for the damaged buckets. It used to fetch each donor whole.

## What remains

- A copy that is cut short begins again, although its finished pieces could be kept.
- A replica that is too far behind for the log needs room for a second copy.
- With only two zones, a lost shard is not split.
