# Queries on the runs of loads that are not yet merged

**Problem.** In [the second run at full size](runs/forty-billion-again.md), `COUNT(*)` and the star timed out, and every class's median was two to four times the first run's. The median node had 8 runs, and the worst 32.

Figures are ms of CPU, from builds without LTO on a machine at a load of 150 to 400. Most are from one pass, and vary by a quarter. [Switches](variants/unmerged-switches.patch) held merges back and turned each part off.

## Three suspects, each alone

72 nodes with 10 million triples and bands, and 821 queries of the main mix (`scripts/query-cost wide --nodes 72`):

| | CPU | messages |
| --- | --- | --- |
| literals hashed, the usual hubs | 14.1 | 71 |
| a band for literals | 14.2 | 59 |
| objects are hubs from 66 entries, up to the limit of 4,096 | 18.5 | 107 |

The band costs queries nothing. Thousands of hubs cost a third more, and that is an upper bound: they are a far larger share of this graph's compounds than of the full one's.

**It was the runs.** One node with 36 million triples from 24 loads:

| | merged | 24 runs | with sorting and estimates | and with filters and totals |
| --- | --- | --- | --- | --- |
| compound star | 0.67 | 1.4 | 0.80 | 0.73 |
| lookup | 0.54 | 2.2 | 0.56 | 0.56 |
| triangles | 0.56 | 2.1 | 0.60 | 0.54 |
| papers on a compound | 1.3 | 3.3 | 1.9 | 1.9 |
| pipeline batch | 4.7 | 12 | 11 | 8.6 |
| disease subtree | 1.4 | 2.3 | 2.2 | 2.7 |
| hub star | 4.4 | 14 | 14 | 12 |
| gene to trials | 8.8 | **192** | 40 | 42 |
| gene to disease | 5.2 | **116** | 14 | 19 |
| evidence count | 9.4 | 17 | 20 | 24 |
| all paths | 38 | 56 | 53 | 59 |
| `COUNT(*)`, first asked | 3 | **3,788** | 1,651 | 3 |
| for each predicate | 4 | 2,661 | 1,283 | 3 |
| for each class; and again | 131; 3 | 1,018; 992 | 650; 4 | 5; 4 |
| the star over all types | 226 | 437 | 338 | 450 |

The first three rows of the second column were taken just after a start, probably while filters were being made, which would count towards them. The counts and the star gave equal answers in all four.

## What was wrong

1. **Plans.** An estimate added up each run's distinct values. All loads mention the same compounds, so each hop seemed to find a small part of its rows: 2 were expected of gene to trials, for 1,276.
   I had suspected only seeks. Now, where no run has half of a range's values, [16 of them are sought in every run](../crates/store/src/estimate.rs). The estimate is then 2,784, against 2,069 when merged.
   That difference is still enough for gene to trials to take its last hop backwards, which on many runs is dearer than the model knows.
2. **Merging layers.** Each layer's rows were merged into those before, so a row cost time in proportion to the runs: 105 ns, or half a minute for a shard on a fast core.
   From the third merge on, a key's rows are now [sorted at once](../crates/store/src/scan/interleave.rs), in 46 ns. The roofline is about 10: decoding, and five levels of merging.
3. **Counts.** Any entry may repeat one of another run, so ranks cannot be added, and no scan takes 250 ms. So a replica [counts its predicates and classes ahead](../crates/store/src/tally/totals.rs),
   once no load is open, and keeps those [current](counts.md). The total, one predicate and one class are read from them.
4. **Filters.** The runs of loads had none until a restart. They now get them in the background, and in PSO of their subjects alone, which should take about 1 MB for ten million triples.

The table shows no gain from the filters, since a chain has dozens of keys for each block of such small runs. A shard of 133 gets few keys, so I also sought some papers' four predicates:

| papers | merged | 24 runs | with filters |
| --- | --- | --- | --- |
| 50 | 0.51 | 1.75, 1.75 | 0.84, 1.21 |
| 400 | 1.8 | 6.0, 5.4 | 3.1, 3.4 |

## What the totals gain and cost

| first asked, ms of wall time | before | now |
| --- | --- | --- |
| 300 million triples in four or five runs, one node: all; by predicate; by class | 3,003; 1,220; 1,246 | 7; 3; 69, and then 3 |
| six nodes after half an hour of steady writes, with 50 million before and 25 now: all; by class | 2,460; 1,285 | 4; 5 |
| 36 million on one core, just after writes at 50,000 triples/s | | 32; 13 |

Every written triple is now looked up twice, whether or not anybody counts. Over 14 s of such writes one node took 6.6 and 6.8 s of CPU, against 5.8 and 6.3: **a tenth more,** at low priority.
A count that comes within seconds of a start or a large load still scans.

The other design was to store with each run what it adds to those before it. That must be worked out again at every merge, for each set of graphs and after each clear. Not built.

## What is left

**Chains on 24 runs still cost 1.5 to 5 times as much as on one.** An object's subjects really are in every run, and each costs a block. Only merging mends that.

The runs do not explain the star's time-out, since they only double it. A long query runs at low priority, and a merge among more than eight runs does not. On a machine that has one core left, the star would get a tenth of it.
That is by reading the code: here it took 5.8 s for 0.5 s of CPU on a shared core.
