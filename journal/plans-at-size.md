# Plans at size

## The problem

Five templates of the varied mix timed out at any rate on 10 and 40 billion triples. To find their kind, we ran the medium and long templates of 18 mix seeds, with 24 to 40 draws each, on two local clusters:
*wide* is 16 shards with bands and 120 million triples, and *six* is six nodes with 30 million. We then ran 2,258 queries with `explain=analyze` on 99 real machines with 10 billion triples, six at a time, at 5c7501b7.
Five of those took over 8 s, and 23 more over 1 s. Each of those that we read had met a hub.

## The five templates

The top compound has 5.9 million papers at 10 billion triples, and the top disease 1.4 million trials. Both are four times that at the full size.
A median draw's rows are those that its stages gave, and no plan needs far fewer.

| template | the median draw's rows; the least with the top hub | at 10 billion | the gap |
| --- | --- | --- | --- |
| 8821 long-6 | 420; 5.9 million papers, then 10 trials for each in the class, and up to all 4.7 million diseases with their labels | 4 of 100 draws over 8 s | It sought up to 24 million labels, twice, for 4.7 million diseases, on two shards. It also shipped those rows three times. |
| 7523 long-18 | 52,000; 1.4 million trials, 0.8 million diseases, and 0.75 million groups | 1.4 to 1.8 s | One stage, which moved 0.9 million rows to count distinct values. |
| 7523 long-20 | 0; 0, since the top disease is a leaf | no draw was slow | None here. Its time-outs fit the [wrong weight of a hub](tail-on-hubs.md), but that was not shown. |
| 7523 medium-3 | 130; 1.4 million trials and 2 million of their diseases | 2 to 3 s | It walked back from a class of diseases, on two shards, by cold seeks. Forwards, long-18 takes that hop in 0.13 s. |
| 7523 medium-6 | 71,000; 1.4 million trials, and the label of each or its diseases | 1.8 to 2 s | Little. Two thirds of the time goes to reading the labels' text. |

**Some draws of long-6 are beyond any plan.** With the top compound and the largest class, its answer has about a million rows at 10 billion triples, and it follows 80 million edges.
Seed 15's long-15 is of that kind too: it must read the label of nearly 40 million trials. The grammar's budget takes such a hop for 1,000 rows, at any size.

## What was changed

Figures are ms of CPU over all nodes, with one build and the rule turned on and off in turn, on a busy machine. They are the mean of five or six draws. All answers were equal.

| rule | example | without | with |
| --- | --- | --- | --- |
| A long input is [dealt into ranges of keys](../crates/exec/src/operator/cluster.rs) before it is merged. | see below | | |
| Two classes of one variable are independent only within the smallest population that it has. | 3 long-9, six; wide | 13; 50 | 4.2; 4.1 |
| A path leads to ten nodes, where the estimate had one. | 3 medium-8, six | 4.3 | 1.8 |
| A filter on text waits for no hop, and for no other such filter. `!=` is not expected to remove half of the rows. | 14 long-11, wide | 232 | 87 |
| Under a top-k, groups are ranked before they get their labels. | 4 long-2, six | 21 | 15 |
| A top-k by a number comes before a filter on text, also with `DISTINCT`. | 11 long-9, six | 31 | 20 |
| Many rows go to their text to be ranked by it, also among few shards. | 3 long-10, six | 48 | 31 |
| `COUNT(DISTINCT)` with many groups moves its rows once. | 7 long-9, wide | 85 | 56 |
| The arms of a union share the way to their centre, and equal rows are merged there. | 8821 long-6, wide | 43 | 34 |
| The cost of a seek follows the size of the index, and a stage that of the band. | gene to disease, wide | 20 | 14.5 |

On wide the rules were turned on in three groups, so a row there may owe something to another rule.

**Ranges of keys.** On the real machines a label took 1 µs for each of 3 million rows of one task, although the shard had only 2.4 million. Each batch of 65,536 keys swept the whole index.
The model is two shards with 6 million trials and a million diseases each, and 8.6 million rows that come from a hub.

| CPU, ms, two runs each | nodes of 1.5 GiB: without; with | nodes of 384 MiB: without; with |
| --- | --- | --- |
| two links of each trial | 966, 1,921; 984, 991 | 3,421, 3,652; 2,196, 2,404 |
| long-6's shape | 6,227, 6,282; 2,667, 2,677 | 21,736, 23,185; 13,212, 14,270 |

**The cost of a seek.** On the real machines a sparse seek took 12 to 50 µs, and a skipped entry 11 ns. The model had 200 and 2 ns, which hold for an index that is cached.
It also took `?x a :Rare` for a small, dense index on the subjects' side, where its entries lie among those of all classes: 26,000 such tests took 422 ms.
The price now grows with a shard's part of the predicate, up to 10 µs. Work in a band with under a quarter of the shards counts for more. The local clusters are too small to show either of those two, so only the join order's tests do.

A band belongs to a variable, and not to a pattern. At first each pattern had its own, so a label, which all bands have, looked dear as the first step on a shard. It was then fetched after the hop, and a filter on it cost two more stages.

## What did not help

| | |
| --- | --- |
| Trying a local `EXISTS` before the seeks that only add columns | 1.000 of the mix's CPU on six |
| Going to a text before the other attributes are sought, and coming back for those | 0.999 on wide |
| Dropping a filter's column before equal rows are merged | within the noise |

## What stands in the way

- **The mix as a whole gains only a few percent.** Its heaviest templates by share already follow only the edges that they must, and most of their CPU goes to the text of their answers and filters.
- A filter on text costs 200 to 700 ns for each term here, and 10 µs or more on the real machines, where the dictionary is not cached. A top-k that ranked across a stage would spare most of those terms. It was not built.
- The two ends of "gene to disease" are still walked in turn. That is two of its seven stages, or about 12 of 70 ms on the real machines, and needs a stage with several routes.
- "Triangles" would take two stages in place of three if it began with the product of the constant's edges. Their number is not known then, and a subject with 10,000 would make 100 million rows.

## What it costs elsewhere

Against 5c7501b7 on six, three unseen seeds changed the plans of 98 of 795 draws, which took 0.83 to 0.86 of their CPU, where the others took 0.95 to 1.06. No plan of the main mix changed there. That was one run of each build.
Of 83 queries by others, five changed their plans, and one of those took three times as long: the two ends of a link had two samples of its size, which broke a tie the wrong way. Both now have one.
