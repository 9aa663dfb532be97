# One copy of an update's earlier changes on each node

**The problem.** An operation of an update sees the changes of those before it through an *overlay*. One request inserts 57,600 triples and then counts a
union of 130 arms. With eight threads on nodes of 128 MiB it always got a 429, although it was alone, and its entry node peaked at 123 to 176 MiB. On three
cores it passed.

**The cause.** We first suspected that a stage started hundreds of tasks at once. It did not: large overlays were limited to two arms in a stage. But an
operation also runs up to four more queries beside its `WHERE` clause, to [narrow what it has read](update-conflicts.md). Each of the five cut the changes
into slices and indexed them, the first without a reservation and the second whether or not the pool had room. Each then took the other four for rivals.
And every task of every stage was sent its slice again.

| option | |
|---|---|
| run the extra queries one after another | one copy at a time, but it is still sent with every task and indexed in every stage, and small updates wait longer |
| make the overlay a thing of its own, which nodes fetch once and keep (chosen) | one more round trip to the entry node for each shard; a slice of up to 64 changes still travels with the task |

Only the second was built. The overlay is registered like an attempt, so nodes free it by themselves if the entry node dies. All attempts that read it have
one share of the memory, and that share knows what the update itself holds. The index is reserved before it is built, and an update that has no room for
it even alone gets a 422. The limit on arms in a stage is gone. The request above now succeeds, and the entry node peaks at 63 to 67 MiB (unoptimised build).

Trying other sizes showed a relative: the changes, the overlay and the solutions of a `WHERE` clause can each fit, but not all together. Such an update was
run 40 times and then got a 429. It now gets a 422 once it has begun three tries in a row with the pool to itself, and has run out of memory in each.

## The clears that a shard remembers

A shard remembers each `DROP` of an existing graph until a compaction. The list was copied by every commit that added to it and three times by every flush,
and every task built a hash table from it. None of that was counted. It is now a few immutable sorted segments, which all of them share, and it counts
against the memory for deltas.

The first version looked a graph up by binary search. That was a wrong guess: a scan asks for every old entry. Each segment now has a hash table too.

| 400,000 drops of 2,000 graphs, 3 nodes of 128 MiB, unoptimised build | peak of a node | a query that scans all 400,000 hidden entries |
|---|---|---|
| a list, and a hash table for each task | 116 to 126 MiB | 22 to 42 ms |
| shared segments, binary search | 81 to 86 MiB | 850 ms |
| shared segments with hash tables | 79 to 105 MiB | 17 ms |
