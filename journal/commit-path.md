# The commit path

**Problem.** A write of 1,000 triples touches nearly every shard, and its new terms need dense ids on which racing
writers agree. Every query needs a snapshot that holds all acknowledged writes, thousands of times a second, and
must trust no clock.

## Who decides: every voter, or the leader

The starting design has the records in the log, and a deterministic state machine on each voter that numbers
terms and finds conflicts. Working out its memory and its feeds gave a different answer. The first column was
not built.

| | replicate records | **replicate decisions** |
| --- | --- | --- |
| recent terms and quads | on every voter, in every snapshot, with one size for the whole cluster | on the leader, at its own budget |
| a lagging feed | needs the ids and the hubs of that time, so a second log of results | reads the Raft entries |
| a follower serving feeds | decodes and routes every quad | copies bytes |
| a stale lookup or a conflict | an entry and a sync | an answer at once |
| an entry | each quad once | each quad twice, cut by shard |
| a new leader | goes on | sent back the lookups and reads that were under way; now it [reads back the last entries](silent-machines.md#an-election-among-busy-machines) |

So the leader decides, as FoundationDB's resolver does, and an entry is its decision. Within a term its log only
grows, so it can run ahead of the commits on a copy of the state, and never has to undo anything: the copy is
dropped with the term.

The doubled entry was the worry: 70 bytes a triple, or 35 MB/s to each follower at the peak rate. Most of that
was an accident. An id's tag is in its top bits, so every id was a nine-byte varint. Rotating ids (5f26a7c) made
it **37 bytes**, with the new terms' text.

## At most once

A client of the log re-sends until it has an answer, so every append has a random name, and the last 16,000 names
are part of the state. Each copy also names the term that it is meant for. Otherwise a delayed copy could reach a
later leader after another copy had been refused, and a write that "changed nothing" would appear.

Clients' idempotency keys age by the log's own clock, which each leader advances from its monotonic one. That clock
stands still while there is no leader, so keys can live too long, but never too short. At first they were all in the
state, which proved [too small a place](idempotency-keys.md).

## Conflicts

The leader keeps the latest written quads exactly: 15% of the log's memory, which at 128 MiB is only 0.6 s of the
routine traffic. An update that took longer would never commit. So for older commits it keeps when each predicate
was last written, in 32 KiB, and a slow update conflicts only with traffic on its own predicates.

## Snapshots

Raft's read index is client to leader, leader to a majority, and back: two round trips, through the task that
also handles entries. But the client can ask the majority itself. It sends a probe to the leader and to enough
others at once; if none of them is in a later term, the leader's commit is good. That is one round trip, and each
probe is answered from a published value, without waiting for Raft's task or a disk. A lease would need no round
trip to the others, but it would trust a clock.

## Measured

`cargo run --release -p hexad-log --example commits -- FOLDER 12 RATE`: twelve logs in one process, over loopback
TCP and real files, on an otherwise idle virtual machine of 8 cores. Transactions of 500 triples and 100 new terms,
and 1,000 snapshots a second. One run of ten seconds each.

| triples/s | write p50 | p99 | snapshot p50 | p99 | then waiting for a replica, p99 |
| --- | --- | --- | --- | --- | --- |
| 50,000 | 2.4 ms | 5.4 ms | 0.13 ms | 0.8 ms | 0.1 ms |
| 500,000 | 3.7 ms | 8.0 ms | 0.23 ms | 1.2 ms | 1.0 ms |

On a shared machine with three times as many busy threads as cores, the writes' p99 was 14 ms at the lower rate,
and 50 to 100 ms at the higher. Loopback hides the round trips: on a real network, add one to a snapshot and two
to a write.

## Sustained writes

The target is 500,000 triples/s on 6 nodes and 16 cores. For these runs the cores were two VMs of 8, whose speed varies and whose
traffic passes through tunnels, with three nodes of 4 GiB on each. The client had a third. Each began from 20 million triples:
`hexad bench --mode peak-writes --duration 300 --warm-up 2 --writers N`. One run each; no write failed and no checked answer was wrong.

| build | writers | thousand triples/s | first minute | last minute |
| --- | --- | --- | --- | --- |
| b3bfff4 | 64 | 450 | 547 | 382 |
| 41cd266 | 256 | **473** | 536 | 436 |
| 41cd266, fetching ahead (317ea3c) | 256 | 409 | 520 | 365 |

So here the target is **missed**. On one machine, with 16 cores for the nodes and no tunnels, f659a0a met it: **575,000** triples/s
with 256 writers, in one run, of which two tenths were below 500,000. On the VMs the profile has no peak: a fifth of the time is the kernel's, a fifth is idle, and the largest part of
ours is merging runs. Replicas were up to 1,000 commits behind, so it is their brake that sets the rate, and not the log.

A replica fetches a tick and then applies it, so I expected that doing both at once would use the idle fifth. It was slower, or else the
machines were, and it was removed (413565e). That leaves applying itself as the likely limit: it has one thread for each replica, and
six nodes have only two shards. More shards than nodes were not tried.

**Too many writers.** With 1,000 writers and nodes of 128 MiB (b3bfff4, 40 s), the rate was 307,000 triples/s. Every one of 23,734 writes
committed, the median in 1.0 s and the slowest in 10.8 s, and 157 tries got a 429. The fullest node reached 133 MB of its 134.
