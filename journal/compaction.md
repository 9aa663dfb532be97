# Deltas, versions and compaction

**Problem.** Each replica of one of two shards takes 25,000 triples/s, which is 150,000 index entries. Queries
must read any recent commit while that goes on. Every run that exists costs every scan a seek, and every merge
costs processor time that queries want.

## What was chosen

- **No log of its own.** The commit log already is one. A store reopens at its durable commit.
- **Deltas are immutable sorted arrays**, merged by size, rather than a skip list or a tree. Readers take no lock,
  and a snapshot is one pointer. The price is copying, and that an old snapshot keeps its arrays charged.
- **Seven lists of runs**, one for each ordering and one for the dictionary, rather than runs that hold everything.
  A flush then costs seven syncs. But a merge needs a seventh of the spare disk, a bulk load's files are adopted
  as they are, and each list can have its own policy.
- **Versions cost nothing behind the horizon.** A merge gives all older entries one commit, and a constant column
  takes no bits. A clear is one record, which hides what is older.
- **Merges go in steps** of at most 30 ms, and a small merge interrupts a large one. A rewrite of the whole shard
  therefore never lets young runs pile up, and needs no second thread. Between steps they [rest](ageing.md#merges-that-rest).

## How eagerly to merge

A run is merged once it is at most *r* times as large as all later runs together. `measure live` writes 7.8
million triples into a shard of 50 million, which is five minutes of the main job.

| | most runs in a list | merging, ns a triple |
| --- | --- | --- |
| r = 3 everywhere (0de8448) | 6 | 5,777 |
| r = 3 for PSO and POS, 1 for the rest (061321f) | 8 | 4,088 |

Both are from a shared machine under heavy load, and the second also has a faster encoder, so I cannot say how
much of the gain is the policy's. Joins nearly always name their predicate, so PSO and POS are where runs cost most.

On a quiet 8-core virtual machine, a triple now costs a replica **715 ns to apply, 348 to flush and 1,546 to
merge**. Three replicas at 50,000 triples/s take 0.4 of a core in all. The slowest single calls took 28, 37 and 30 ms.

Handling entries a block at a time in merges (cc7538b) removed the hottest lines of a profile, and no time that I
could measure: 1,612 ns under the profiler, against 1,546 without it before.

## Bugs

- **A clear could reach the disk before its commit did.** A merge removed entries for any clear behind the horizon,
  but the horizon can pass the durable commit. After a crash, the store would have reopened *before* the clear
  with the entries already gone. I found it by reading, before the first test run; putting it back fails
  `tests/store/histories.rs`. Merges now use the lesser of the horizon and the durable commit.
- **Deleting everything freed nothing.** With r = 1, a run of tombstones that is a few bytes smaller than the run
  that it deletes is never merged with it. The test of reclaimed space caught that as soon as r changed; at r = 3
  sizes had hidden that nothing asked for such a merge. Tombstones are now counted.
- **Clears piled up for ever** in a store with more graphs than a run lists, because nothing could prove that a
  clear was spent. Every snapshot and manifest grew with each graph ever replaced. I found it by reading, and wrote
  the failing test first. A list is now rewritten once it keeps a thousand clears alive, or more if it is large.

## Known weak points

- When long queries hold old deltas until their pool is full, a shard flushes at every commit. Memory stays bounded,
  and writes slow down.
- Terms are never removed, even when no quad uses them.
- Listing a shard's named graphs scans it until all are seen, and to its end if one of them has been emptied.
