# Counts without scans

`COUNT(*)` took 18 s on 40 billion triples. A scan that only counts already took whole blocks from their tries, at about 1.3 ns a triple, but it read every block.
Distinct subjects for each predicate hashed every pair of subject and predicate, although the scan gave them sorted.

## What makes it hard

A directory has running totals, so the entries of a range are a difference of two ranks. But entries are not triples. An insert may repeat what an older layer has, a tombstone may hide nothing,
a run may hold several versions, a clear hides entries without touching them, and in the union of graphs a triple counts once.

| option | |
| --- | --- |
| Look each written quad up when it is applied, and drop those that change nothing. Counts are then signed ranks. | Every write pays a cold read in each ordering that is counted, whether or not anybody counts. Loads and clears would still break it. Not built. |
| Ranks of the largest run, corrected by looking up the triples of the other layers | No state. It costs as much as the young layers are large, and in PSO those may be a third of the old run. |
| Keep the answer with its commit, and look up only what was written since | Independent of the store's size, but the first count is a scan. |
| **Both of the last two** | |

A range is cut at its middle key, or at the ends of that key's group, until a part can go by ranks or is short. Ranks are used only where a file's root shows that entries are triples.
A file's summary could show that only if all its entries had one commit, which fails for loads that were merged at once, the usual case at size. So files of format 14 have a bit for each block that has a tombstone or a repeated triple.

What a shard holds at a commit never changes, so a kept count survives flushes and merges. It needs only that its commit is still above the horizon. A node brings its counts forward every 2 s, for an hour after the last question.
The quads of a small cleared graph are found [through its subjects](small-graphs.md) and treated as deletes. That fails for counts by object, whose subjects are on other shards.

The planner knows nothing of this. A task replaces its own first scan, so shards with different files can decide differently, and no message changed.

## Figures

Two nodes on four cores, 30 million triples from one load, optimised without LTO. The machine's load was near 150, so these are CPU times in ms of both nodes, HTTP included: three runs in turn with bca937f, the first of them cold. Answers were equal.

| | bca937f | now |
| --- | --- | --- |
| `COUNT(*)` | 215, 39, 53 | 2, 2, 1 |
| for each predicate | 48, 39, 41 | 4, 2, 2 |
| for each of 1,538 classes | 77, 23, 16 | 31, 4, 4 |
| distinct subjects for each predicate | 3,794, 2,040, 1,689 | 882, 459, 493 |
| the same, and `COUNT(*)` beside it | 2,720, 2,681, 2,261 | 1,118, 706, 731 |
| distinct subjects for each class | 1,379, 1,618, 1,538 | 123, 110, 128 |
| `COUNT(DISTINCT ?s)` | 139, 155, 133 | 154, 133, 116 |
| distinct objects for each predicate | 718, 641, 631 | 1,552, 586, 679 |

The first figure of each count shows the ranks alone, and the later ones the kept answer. An empty query takes about 1.5 ms here, so those are at the floor.
Skipping repeats leaves 16 ns a triple, or 0.6 s on 8 cores for 300 million if it scales. The last two rows gained nothing: one had a bitmap already, and objects must still meet, because of hubs.

On six nodes with 20 million triples, after a write of 20,000 more, the first three rows took 24, 18 and 33 ms of wall time when first asked, and 3 to 7 ms afterwards. bca937f took 36 to 200.
Larger stores were not measured.

## Runs that interleave

At full size `COUNT(*)` timed out on the runs of loads that were not yet merged. Their ranks cannot simply be added, since any entry may repeat one of another run.
But loads mostly have different subjects. So a step now reads [only the subjects of each run](../crates/store/src/tally/apart.rs), from the upper level of its blocks, into a bitmap. If none is in two runs, it adds their ranks.
If one is, it scans that part as before, and has lost a fifth at most, by arithmetic.

One node on four cores, with 36 million triples in 24 runs. The first count after a start, in seconds of wall time, beside the merges that the start sets off. The answers were equal.

| | 7c73128f | now |
| --- | --- | --- |
| `COUNT(*)` | 0.87, 0.70, 0.76 | 0.25, 0.32, 0.27 |
| for each class | 0.25, 0.27, 0.31 | 0.21, 0.22, 0.20 |

**I expected a tenth, and got a third.** Every block must still be read and checked. So a first count of 300 million unmerged triples will take seconds, and the target of 250 ms is met only by the totals that are made ahead, which gain as much.
Most classes are too small for this way. Keeping with each load's run how many of its entries are new would need a look-up of every triple while loading, and was not built.

## What is left

- A first count is a scan, on the node's idle cores, where the file mixes graphs of which only some count, or where two large runs have the same subjects. The commonest are [now made ahead](unmerged-runs.md).
- Kept counts are not on disk, and each replica has its own.
- Graphs that `FROM` lists or a token allows are not a question that is kept.

## On 300 million triples

One node on eight quiet cores gave the distinct subjects for each predicate in **1.18, 1.05 and 1.03 s**, seconds after one load. The target is 3.
From six loads, in three runs, the same answer took 5.2 s of CPU, and 3.5 s on four cores of a busy machine.
