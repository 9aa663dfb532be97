# Join order: dynamic programming over fragments, replanned from real counts

## The problem

"Gene to disease" has a constant at each end of five hops with tenfold fan-out. Walking from the gene builds 100,000
paths and throws nearly all away. Which end is selective depends on the constants, not on the query's shape.

## What is planned

A plan grows *fragments*. A step starts one from a pattern, extends one by merging its keys with an index, or joins two.
When one of two fragments is small it is sent to the shards of the other, where it filters rows before they are shipped.
That is our sideways information passing between shards: an exact set of keys, from whichever end is selective.

There are no Bloom filters: a set large enough to need one is cheaper to join by partitioning.

## Against a forward pipeline, and against full reduction

The starting design called for Yannakakis's full reduction: distinct keys forward, survivors back, and only then rows. We built
that, and a plain forward pipeline, behind `--set join_strategy=…` (commit 008037d; the next commit removes them).
24 nodes (8 shards) on one 8-core VM, 100 million triples. Times are the medians in ms of three runs in turn of
`hexad bench --mode serial --rounds 30`, with every answer checked and none wrong. Bytes, messages and stages are medians of
`explain=analyze` over 15 genes and diseases, and include fetching the answer's terms.

| query | strategy | ms | kB shipped | messages | stages |
| --- | --- | --- | --- | --- | --- |
| gene to disease | **planned** | 7.6, 9.0, 7.3 | 54 | 201 | 7 |
| | forward | 16.3, 15.5, 13.7 | 1,169 | 302 | 7 |
| | full reduction | 24.9, 23.1, 22.7 | 276 | 846 | 39 |
| gene to trials | **planned** | 9.8, 10.9, 9.9 | 457 | 292 | 6 |
| | forward | 11.6, 12.1, 12.2 | 458 | 306 | 7 |
| | full reduction | 31.8, 30.2, 33.1 | 1,046 | 1,878 | 48 |
| evidence count | **planned** | 10.6, 12.3, 11.5 | 542 | 378 | 7 |
| | forward | 10.8, 11.6, 12.5 | 548 | 411 | 8 |
| | full reduction | 100, 106, 126 | 10,370 | 2,097 | 39 |
| all paths | **planned** | 31.5, 42.5, 44.3 | | | |
| | forward | 33.3, 41.6, 44.1 | | | |
| | full reduction | 118, 136, 144 | | | |

Where both ends are selective, meeting in the middle ships 21 times fewer bytes than going forward, and 5 times fewer than full
reduction, whose forward pass still ships the last hop's 100,000 keys. Where nothing is selective it is the forward pipeline.
Our full reduction was a plain one, and a better one would merge stages and skip passes that remove little. We had not foreseen
its worst cost: the way back fans out tenfold too, so 100,000 surviving trials reach a million papers.

## On 100 shards it saves far less, and our baseline had hidden that

The scenario `hops` reported 8.6 to 10.7 times fewer bytes than a forward pipeline. It forced that pipeline with a filter that the planner
could not see through, and the filter fetched the text of every disease: 7.3 of the 10.3 MB. With an `EXISTS` in its place, the forward
pipeline ships 3.0 MB, and **the true ratio was 3.6** (100 nodes on one VM, 200 million triples, f6f012b).

Diseases are drawn by Zipf's law, so the mean is made of popular ones. One gene, in kB, by `explain=analyze`:

| trials of the disease | 63 | 258 | 1,399 | 8,145 | 32,614 | forward |
| --- | --- | --- | --- | --- | --- | --- |
| whole bytes for each id (f6f012b) | 153 | 258 | 511 | 1,801 | 2,107 | 3,030 |
| bits, and a repeated value once (323587d) | 125 | 158 | 318 | 855 | 1,223 | 1,938 |

A popular disease's end is not selective. Walking back from 8,145 trials reaches more papers than there are paths, and sending those trials
to 100 shards costs more than shipping the paths. The new codec took the mean from 844 to 461 kB, but helps the forward pipeline nearly as much,
so the ratio went only to 3.8. Sending thin rows through the heads of cells then traded bytes for messages, and the mean rose to 858 kB, a ratio of 2.5.

We did not build the remaining idea, which is to ship bare keys to the disease's shard and fetch the survivors' rows afterwards. By arithmetic it comes
to about 7, since the answer's own terms and a thousand messages are a floor of 100 to 350 kB; and it adds two stages.

## Statistics

Hashing makes each shard a fair sample, so a predicate's counts are read from the nearest shard's indexes and scaled.
Nothing is gathered or maintained. A constant's own count costs a round trip, and is fetched only if there is more than
one place to start. There are no characteristic sets.

The textbook rule divides by the larger number of distinct values. For two sets that constants have cut out, it goes wrong:
it expects a year's papers and a journal's to overlap almost wholly. Dividing by the larger *population* goes wrong the
other way: `?c a :Compound` is expected to keep a tenth of the compounds, because a tenth of typed things are compounds.
So we divide by the *smaller* population. Estimates against real rows for one "gene to trials" at 100 million triples were
then, by stage: 10/6, 59/51, 504/460, 4,566/4,414, 43,754/43,869 and 873/833 (`explain=analyze`; each estimate starts from
the real count of the stage before).

That rule was fitted to our own graph, where nearly every entity has nearly every predicate of its kind, and it showed.
On WatDiv, where most predicates are optional, it expected every rare predicate to keep every row (C1: 4,968 rows expected,
497 found). We now divide by the largest of all three numbers. Median milliseconds on WatDiv (22 million triples, 6 nodes on
an 8-core VM, three runs of each in turn; the change came with a small one to local calls):

| query | smaller population | largest of the three |
| --- | --- | --- |
| C1 | 8.1, 9.1, 10.4 | 6.5, 7.4, 6.5 |
| C2 | 4.7, 5.7, 6.1 | 4.1, 4.0, 4.2 |
| IL-2-5 | 12.4, 15.9, 15.4 | 8.7, 8.4, 7.4 |
| IL-2-8 | 6.5, 9.1, 8.4 | 3.4, 3.9, 3.4 |
| geometric mean of 24 | 1.71, 2.09, 1.97 | 1.78, 1.82, 1.73 |

The queries of about a millisecond did not change, and the mean is within the noise.

## The search: two were built

**Greedy rollouts** (commit c20bb91, removed in f1d57be). Score each possible
next step by finishing greedily from it; ask again after every step. It looked cheap and robust. It was neither:

- A unit test showed it tying two selective ends together by a cross product of 100 rows, after which both ends' fan-outs
  multiplied: 10 million rows where 10,000 would do. That needed a special rule.
- Fetching a label looks cheap at every step and should be done last. That needed a penalty. The penalty then made the greedy
  finish so bad that a full scan of all 2.4 million labels scored better, and that is what "gene to trials" did: 31 of its
  40 ms.

**Dynamic programming** keeps the cheapest way to make each set of patterns at each site, with a bound from a first narrow
pass and a beam for large groups. It needs neither special rule. It plans once, and again only when a stage's count is out by
a factor of three. It fetches the labels for the 833 rows that survive.

Our wrong guess was that exact search would cost too much for each query. The bound removes everything that begins with a
large scan, and the search does not appear among the seventy costliest functions of the main job's profile.

## Left undone

- `FILTER(?x = ?y)` between unconnected patterns becomes a join for IRIs and strings. Numbers and dates all share one key, so
  among them it is still a cross product: type promotion makes equality of numbers intransitive, and no key is safe.
- A range filter was applied after the scan. It is [now a seek](fewer-stages.md).
- `COUNT` over one pattern scans it. Block counts would have to be corrected for every younger run and tombstone.
