# Queries that meet a hub, at 40 billion triples

**Problem.** In [the run at full size](runs/forty-billion.md), three classes had tails of 0.8 to 2 s on a nearly idle cluster, and a few templates of the varied mix filled a band.

Figures here are from one machine at a load of 60 to 280 on 32 cores, without LTO. They are CPU times of all nodes, taken in turn, and vary by a tenth or more. All data was in the block cache, which flatters every seek.

## Most of them were no hubs

An object became a hub at 1/4,096 of all quads, which there is **9.8 million entries**. So one task read and shipped the 5 million trials of the top disease, and the 670,000 papers of the median journal.
At 250 ns a row that gives the p99 of the subtree, and about the p50 and the p99 of the hub star. This was found by arithmetic: on one machine the same rule gives 15,000, and nothing shows.

A count by a second predicate, on 32 nodes with a shard each; plain, and then as a hub:

| entries | CPU, ms | of that on the busiest node | messages |
| --- | --- | --- | --- |
| 8,192 | 12.7, 10.7 | 1.7, 2.2 | 71, 62 |
| 131,072 | 37.5, 26.6 | 3.5, 2.5 | 190, 64 |
| 1,048,576 | 188, 108 | 21.5, 5.7 | 996, 64 |

| option | |
| --- | --- |
| **[A load declares what has 131,072 entries](../crates/load/src/hubs.rs)** | The first of 399 loaders sees 330 of those. So it multiplies its counts by the loads that are open. Built. |
| Nodes spread such objects afterwards | Billions of entries would pass through the log. So a graph that grows by writes, or by one small load after another, still has the old rule. |
| A lower threshold | The table favours it, but 131,072 gives nearly the 4,096 hubs that a load may declare. And a hub wakes every shard for its rare predicates too, such as a disease's subclasses. |
| Spreading one pair of predicate and object | That would mend the last point. It changes where entries live, and so repair, splits and backups. Not built. |

Part 7 of 399 of that graph now gives 3,718 hubs: 660 journals, 188 compounds and 42 diseases, and otherwise mostly classes and dates. By arithmetic there were 9, 2 and none.
With so many, about two buckets in five have a hub, and a constant in such a bucket could not go with the first call. One that is only a subject now can.

## Top-k

Every task completed `k` rows of its own, and joined all that might be among them before it read any IRI. [Two changes](../crates/exec/src/planner/top.rs):

- **By text.** Once the selective joins are done, a task reads the starts of its IRIs, and passes on the best first. The bound that comes back rules out the others before their other joins.
- **A quota.** Each task gives about twice its share of `k`. The entry node checks that this was enough, and otherwise runs the stage again.

60 million triples on 64 shards with bands, of which 19 have papers. One build with parts switched off; ms for a query with the top hub, medians of five. All ways gave the same answers.

| | neither | by text | quota | both |
| --- | --- | --- | --- | --- |
| hub star, about 14,000 solutions | 29.4 | 31.1 | 26.1 | 25.1 |
| the same without a year, 180,000 | 69.1 | 66.1 | 46.8 | 36.9 |
| papers on a compound, 42,000 | 22.7 | 22.3 | 16.6 | 14.4 |
| the same for a journal, 180,000 | 38.9 | 37.0 | 31.5 | 27.6 |
| five trials by phase and IRI, of 256,000 | 46.9 | 28.8 | 45.6 | 29.5 |

**I expected far more of the first.** With `k` of 1,000 it gains nothing alone, because the IRI is the cost: about 200 ns a row, against 30 for a dense seek. It should gain more where those seeks miss the cache, which was not measured.
Comparing the start of a term a word at a time took 38 ms to 36, which is within the noise.

The roofline is the intersection alone, some 10 ns a row, so we are twenty times above it. Loads number each bucket's terms in order, so the least term of each block would rule most blocks out unread.
After 399 loads that would be only four in five, and it needs a new format of dictionary. Not built.

## Walks that explode

From the top disease, `^condition/^reportsOn/reportsOn` follows 1.5 billion edges. At least four of 24 surveyed seeds have a template that goes from a disease and its kin to their papers. No plan avoids that work, so it can only be made cheaper.
Half to two thirds of it was the hash table of `DISTINCT`. On two shards, from 86,000 trials; ms, medians of three:

| | before | no futile merging | and [a bitmap](../crates/exec/src/operator/reduce/seen.rs) |
| --- | --- | --- | --- |
| distinct trials, of 22 million rows | 2,378 | 2,602 | 781 |
| distinct compounds for each of 4 statuses, of 10 million | 1,545 | 1,268 | 892 |
| distinct compounds for each trial, of 11 million | 2,244 | 2,251 | 2,165 |
| distinct trials for each paper, of 2.9 million | 478 | 365 | 392 |

The first is now 35 ns a row, for seeking, shipping and two passes through a bitmap. Keys with two wide columns still take a table.
Prefetching the keys that a lot's slots name gained nothing, and was taken out. Prefetching while the table grows took that function from 23% of a profile to 13%, but the totals did not show it.

## Plans

After a path with `*`, its variables kept the 10^12 values that are meant to keep plans from starting there. Every later join was then expected to give no rows, and seemed free.
One template walked 730,000 rows from a class, beside a constant with 28. Over 378 templates with paths or lists, of seeds 20 to 43, the stages now give 3.0 million rows in place of 4.1, with 3% fewer messages.

`?x a :Rare, :Common` is expected to keep a hundredth of the rare class, and keeps all. [Taking one to lie within the other](variants/nested-classes.patch) changed a few plans each way:
over 684 templates, 3% fewer rows and no fewer messages. Not kept.

`STR(?date) < "2002-01-26"` is now decided by ids, and `MIN` passes over a repeat of its best. Neither was timed by itself.

## Chains

Their profiles are as flat as [before](chains.md): no function has 9%. Nothing here is aimed at them, and the target of half the CPU stays missed.
At full size a shard's class has 10 to 25 million members, too many for the bitmap to be made. By arithmetic that costs 2 ms of the main mix's 121, so it was left.
