# Chains: seven ways to do less, none of which paid

**Problem.** Three of the four chain classes [miss the target](chains.md) of half of bca937f's CPU, and their profiles are flat. This was a search for work that need not be done. **Nothing was kept.**

Figures are ms of CPU for a query, over all nodes, without writes. The nodes shared four cores of a machine at a load of 60 to 225. A difference under a tenth means little there, so a gain of a few percent may have been missed.

## What the plans do

With 90 million triples on two shards, a chain takes five to seven stages. No stage carries a column that is not needed, equal rows are merged before each hop, and gene to disease is walked from both ends.
A long answer reads and escapes each term once for a piece. Seeks are about a third of gene to trials and of the evidence count, and their hot instructions are prefetches and first reads.

One thing looked like waste. For every query, gene to trials intersects two classes into 12,900 trials, sends those to each shard, and builds a table of them there. The order of joins is chosen without knowing that a class's cached bitmap can come to the rows.

## Pricing that test

[The patch](variants/priced-class-tests.patch) tells it. One process ran both ways in turn, 16 times over 30 random genes; the CPU is the mean of each gene's median.

| gene to trials | CPU | stages | messages | rows shipped |
| --- | --- | --- | --- | --- |
| 90 million, two nodes | 10.4 | 7 | 18 | 22,200 |
| with the patch | 10.7 | 6 | 21 | 10,900 |
| 30 million, six nodes | 8.0 | 6 | 14 | 16,500 |
| with the patch | 9.2 | 6 | 21 | 9,900 |

**I expected a tenth less, and one gene repeated did show 0.92.** Over many genes it gained nothing. Asking for the bitmaps takes more messages than the stage that it saves.
On the smaller graph the old plan walks back from the trials, which is better than the model thinks. The patch passed the differential suite.

## Six smaller things

[Switches](variants/chain-switches.patch) on top of that patch. Each figure is the median ratio to the old code over 12 rounds, with 90 million triples. The quartiles lie up to 0.18 from it.
Gene to trials has the new plan in each row, which alone gave 0.99.

| | gene to trials | evidence count |
| --- | --- | --- |
| Prefetch a class's whole bitmap before a batch is tested | 0.95, and 1.03 in another run | 0.99 |
| For a block with one key, prefetch only its window of a short column | 1.02 | 1.09 |
| Prefetch a dictionary page's whole directory from three keys on | 0.95 | |
| Look for hubs among at most 3,000 shipped rows, not 20,000 | 1.02 | 1.02 |
| Merge no equal rows between hops, below 50,000 | 0.92, and 1.01 in another run | 1.01 |
| Test 16,384 entries at a time | 0.99 | 1.01 |

## Where the classes stand

Six nodes and 30 million triples, in turn, with 20 answers checked in each run and none wrong. That is under a third of the size in [the first entry](chains.md), and gene to trials has another plan here.

| | gene to trials | gene to disease | evidence count | all paths |
| --- | --- | --- | --- | --- |
| bca937f | 11.3, 12.2, 11.9 | 9.0, 7.0, 8.8 | 14.4, 14.6, 14.4 | 57, 51, 50 |
| 780f4d1 | 10.1, 10.1, 9.0 | 6.3, 6.3, 6.3 | 7.8, 8.2, 6.9 | 53, 51, 51 |
| 55d996c | 9.5, 10.4, 9.5 | 6.9, 6.1, 6.6 | 8.7, 7.6, 7.5 | 51, 51, 51 |
| **of bca937f's, by the medians** | **0.80** | **0.75** | **0.52** | **1.00** |
| in the worst round | 0.86 | 0.88 | 0.60 | 1.01 |

The roofline is as before. Halving the rest seems to need a layout in which a seek touches fewer cache lines.

## The changes for hubs, on six nodes

[Those changes](hubs-at-size.md) lie between the last two builds. For the main mix's 11 sample queries both give the same rows and messages. Over 300 templates of seeds 1 to 3 the stages' rows agree within 0.02%.

**But 55d996c took 3 to 15% more CPU over the templates of a seed, and 9 to 32% more for the two top-k classes.** Look-ups and triangles, which those changes are not aimed at, took 14% more too.
With 55d996c on both clusters, the top-k classes were no dearer in format 15, which ranks by text, than in 14: 2.1 against 2.3, and 3.6 against 3.9.

The two binaries have 56 and 84 MB, so they were probably built with different settings, and [less code is faster](short-queries.md). That was not confirmed by building both alike, so a real cost for every query is not ruled out.
