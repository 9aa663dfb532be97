# History: past snapshots, changes and reverts

## The problem

A curator's bad edit left no trace, and only a full restore undid it. A paper could not cite the data that it had queried, and a pipeline could not page while others wrote.
The store already stamped every entry with its commit, but forgot old versions after `query_time_max`, each replica by its own clock. Splits dropped them, and a recovery used commit numbers again.

## Keeping snapshots

| way | verdict |
| --- | --- |
| Hold the horizon back at the oldest tag | One line. But a tag on a first load would keep every version and stamp for ever: at 50,000 steady triples/s, 2 billion dead entries a day. Not built. |
| A checkpoint of hard links for each tag | Merges would not change, but the first large merge doubles the disk, and splits, copies and repairs would each need a second path. Not built. |
| **Round each stamp up to the next kept snapshot** | A tag costs only what differs from the next one. The runs stay ordinary, so copies and repairs needed no change. |

Three things would have leaked for as long as a tag stayed, and each needed its own rule.

- **Tombstones.** Below a tag, no tombstone was "the oldest" any more. A merge now holds one back until it sees an older version survive. In the test, 10,000 quads that come and go after a tag of 100 leave at most 300 entries.
- **Clears.** A run from before a tag keeps all later clears alive, and they take memory. Of one graph's clears between two kept snapshots only the last is kept. Turning clears into tombstones would free the rest, but doubles a dropped release on disk; it was not built.
- **The planner** rewrites a run that is mostly dead, and would have done so without end. It now counts only what no tag holds. The price is that a graph dropped from a run which also holds a tag's entries waits for an ordinary merge.

An hour of clears is six times ten minutes of them, which would have cut the rate of `PUT`s that a node can sustain to a sixth. So history gives way: when clears fill half their room, the floor follows `query_time_max`.

## The floor is in the layout

If each replica aged by its own clock, a tag could be put on a snapshot that one of them had just forgotten. So the log's leader raises the floor, by the log's time, and tags only what is above it.
That is 16 changes of the layout an hour, and none while nothing is written.

**A wrong guess.** The floor first followed the last write that the leader had proposed. While writes waited for a second zone, it passed the latest snapshot that clients could read, which got a 410 after 1.8 s of 4 (2 of 200 seeds). It now follows what is readable.

## Splits and hubs

A split placed each entry by the hubs of its own moment. An old snapshot from before an object became a hub then looked for its entries in the wrong half.

The first answer was for such a query to ask every shard. **It gave wrong answers** in 1 of 24 seeds, with rows missing. A replica on an empty disk replays its half from the log, which places each version by the hubs of *its* commit. A query that read one half from each kind of replica found some entries in neither.
So replicas must agree, and a split now places each version as the log would have, with a tombstone where an entry moved out. That needs to know whether a stamp is from before the spreading, so a snapshot in the middle of one keeps the commit before it from being rounded over.
The queries did not change at all.

## Numbers after a recovery

Making the log's own index jump would have meant replaying everything into the stores and beginning a new log in every recovery, which is now the last resort. So only clients' numbers jump, by a table in the layout.
The epoch's number is no good as the base: two recoveries from one old folder have the same, and know nothing of each other. The time in microseconds is, and stays below 2^53 for JavaScript. With a wrong clock the numbers still rise by a million.

## Who made a commit

| way | verdict |
| --- | --- |
| Quads in a hidden graph | Every scan, count, dump and `DROP ALL` would have to know. |
| Tombstones that no scan returns | They distort the statistics, and merges are built to drop them. |
| Files beside the voters' logs | A further replicated thing, with its own copying, repair and recovery. |
| **Pages of notes, stored as terms** | The dictionary is already copied, split, repaired and rolled back, and no query can reach a term that no triple uses. One more commit for about 200 writes. |

A note takes about 40 bytes before compression, so 100 commits a second add about 350 MB a day to each copy. They are never pruned.
A load's record names only files, so the node that commits it asks the holders which graphs those have. It gives up after 2 s, and the note then says that it is incomplete.

## Changes and reverts

The log is no change feed: it is trimmed, it has hub moves and inserts that change nothing, and of a load only the names of files. `diff(a, b)` reads the runs that have an entry between the two, or that a clear between them touches, and asks both snapshots about each candidate.
So it is right by construction wherever reads are. It costs a whole run when a large merge has just mixed new entries into it, and a `PUT` makes it read each run that has the graph.

A revert could have compared only the states at its commit and now. That misses a triple that was deleted and put back, so the shards look at every later version. An insert of a quad that is there does not count, since that is how hubs move.

## Cost

The target was under 5% of the main job's top rate, and it is met. `scripts/access-cost` runs four clusters side by side on a quiet machine of 32 cores, three times, on rotating cores.
Each has three nodes on five cores, 10 million triples, 50,000 written a second, and a build without LTO. No checked answer was wrong.

| | CPU seconds for 27 s at 700 queries/s | against both "off" | highest rate with a p99 under 1 s |
| --- | --- | --- | --- |
| off: no tokens, no history | 102.1, 90.1, 93.7 | | 1,100, 1,100, 1,100 |
| off again | 101.8, 90.8, 93.5 | | 1,100, 1,100, 1,238 |
| a token, history, and a tag every 10 s | 102.0, 91.4, 94.3 | 0.0, +1.0, +0.7% | 1,100, 1,169, 1,169 |
| the same with a limited token | 101.3, 92.0, 95.6 | −0.6, +1.7, +2.1% | 1,169, 1,100, 1,306 |

The search has steps of 6% and of 4 s, so the CPU is the finer measure. The main job is in the default graph. A limited token's union of many named graphs was not measured, nor was a full hour of history.

**An earlier attempt.** Six nodes of 256 MiB, a test build, on six cores of a machine with a load of 45 to 200. `query_time_max` was 5 s, so that `history` of 0 and of an hour would differ within a run of 35 s, on 5 million triples with 50,000 written a second.

| | `history` 0 | an hour |
| --- | --- | --- |
| the nodes' CPU seconds in 14 s, steady writes and 150 queries/s | 47, 68, 56 | 61, 55, 53 |
| the same with growing writes and 100 queries/s | 46, 39, 37 | 42, 36, 42 |
| queries that failed in those last runs | 0, 7, 96 | 328, 531, 184 |
| the largest node's memory after a run | 71 to 80 MiB | 73 to 78 MiB |
| disk, with steady writes | 490 MB | 547 MB |

The machine was so busy that several runs did not keep up, so these say nothing about a cost of 5%. No answer was wrong.
On three of those cores, `/changes?after=0` gave a million quads in 2.5 s, and 14,500 changes of 20 commits in 64 ms. The revert of a `DROP` of that million took 2.4 s.

## What remains

- A repair that rebuilds a whole side of a store, in a recovery, had only one snapshot to give. It [now keeps them all](bugs/rebuilt-side-loses-the-history.md).
- Voters that all go back to old disks use numbers again, as they cannot know it.
- `/changes` is not scheduled with the queries. A node runs two of its pages at a time, at a low priority.
- For erasure: the floor can be raised at once, a page of notes is a blank node whose label begins with `notes1_` and must be spared, and it holds authors' names and graphs' ids.
