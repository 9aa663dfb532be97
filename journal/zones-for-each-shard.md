# Counting zones for each shard

**Problem.** A write needed two *whole* zones, each with an unmarked replica of every shard. Two nodes that died in different zones therefore stopped all writes from `dead_after` until one was rebuilt,
although every shard had two replicas. Among 400 machines that is the usual state. A script showed it on twelve nodes; the simulation had never got there, since its faults lose data in one zone at a time.

## The rule

1. A zone *holds* a shard at commit n if it has a serving replica without a mark, and a voter **of that same zone** is recorded, reaches back to the zone's base, and has noted n and the zone's `cleared_at`. Another zone's log may be trimmed past this zone's base.
2. The leader acknowledges n once a majority has noted it and **every** shard is held by two zones. A recovery brings all shards to one commit, so the untouched ones count too.
3. A load's files are adopted if two zones are whole afterwards; or if every shard is then in two zones that vote, and **no zone loses its last unmarked replica of any shard**.
4. A loader that only silent nodes hold up must therefore wait until they are marked.
5. Marks, bases, trimming, discarding and retiring are as before, and still ask for two other whole zones.
6. `broken_at` moves with each further shard that a zone loses, since a broken zone now goes on acknowledging writes for the rest.
7. `recover --zone` refuses, whatever the flags, to set aside a shard that the zone lacks. With `--roll-back` it went back to before the first bulk load.

These came from a model and a prototype, in which five looser rules lost writes. None was found to lose one here.

## Choices in building it

| question | options | chosen |
| --- | --- | --- |
| When does it start? | Rules 3 and 6 and the full list of lacking shards change what an entry does, so voters of two builds would part. Rule 2 alone would need no gate, but is unsafe with a list that stops at five shards. | All from format 14. The upgrade's own entry completes the lists. |
| What does a write pay? | A table of shards by zones for each acknowledgement, or only the shards that some zone lacks. | The second. With two whole zones it looks at no shard. |
| What does a stopped zone "lack"? | Its marks, or what its stores can do. After a restart every replica is marked for a moment, and lacks nothing. | A shard with no store, or none that its newest log can bring up to date. Folders of another epoch or history do not count, since the way on, leaving out `--zone`, would not work with them. |

**The price.** While fewer than two of three zones are whole, a write waits for a voter of the slowest zone, and the log is not trimmed. At 8 GiB it refuses writes. No zone may be able to recover alone.

## How it was tested

[`dead_nodes`](../tests/tests/simulation/dead_nodes.rs) kills a node without a vote in two or three zones, of three or four, and slows the copies. After a power cut it leaves each zone out in turn.

| seeds 0 to 299 | last write made without two whole zones | failures |
| --- | --- | --- |
| in calm: no write may take 0.5 s, a load must commit, and a recovery must give the same graph | 251 | 0 |
| under the other faults, with dead nodes that come back or share a shard | 174 | 1 |

**The failure, seed 46, was the fault's.** It had destroyed all three replicas of a shard, so no copy survived. It now keeps those disks. It did show that a dead node is marked only once another is being built in its place.
While nothing can be built, it goes on counting, as it did before.

On real processes, the checker's `dead-in-every-zone` killed three of 15 nodes with their disks, on four busy cores, under its writers and readers. Over the 40 s until all three were being rebuilt and a load had committed,
the longest gap was **0.18 s** between writes and 0.24 s between reads. A zone was then lost too, and `hexad recover` kept every write with no flag.
