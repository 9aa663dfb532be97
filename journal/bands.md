# Bands of shards by namespace

**Problem.** At 133 shards a query's cost follows its messages, and those [were within a tenth of what hashing allows](fewer-messages.md#the-roofline): a hop with n rows visits
133 (1 - e^(-n/133)) shards. But a hop ends in one kind of thing, and the IRIs of a kind share a prefix.

**Decision.** A [band](../crates/model/src/bands.rs) is a prefix and a range of buckets. `hexad cluster bands` gives one to each large namespace of a sample, and one to all literals. That is the recommended way for a large
cluster. It is not automatic, since a new cluster has no sample, and a wrong one costs disk. Ids, routing and exchange did not change.

## Production's width

`scripts/query-cost wide`: 399 nodes, 20 million triples, the varied mix at 250/s, on 32 quiet cores. Cells list the mix seeds 311, 312 and 313, which nothing was tuned on.
The builds ran in turn, without link-time optimisation, for 10 s after 20 s of warm-up. No query failed, and all 1,200 checked answers of each run were right.

| | bca937f | bands for IRIs | and for literals (kept) |
| --- | --- | --- | --- |
| CPU for a query, ms | 54.8, 36.2, 40.5 | 17.1, 10.6, 12.4 | 9.7, 9.9, 10.0 |
| over bca937f | | 0.31, 0.29, 0.30 | 0.18, 0.27, 0.25 |
| messages | 315, 216, 265 | 126, 87, 111 | 82, 71, 81 |
| over bca937f | | 0.40, 0.40, 0.42 | 0.26, 0.33, 0.31 |
| p99, ms | 77, 37, 44 | 30, 24, 27 | 23, 21, 22 |
| the busiest node that does not vote, in cores | 0.054, 0.035, 0.037 | 0.025, 0.016, 0.022 | 0.018, 0.015, 0.018 |
| over the mean | 1.43, 1.41, 1.29 | 1.74, 1.54, 1.85 | 1.80, 1.62, 1.88 |
| the busiest of all over the mean | 3.8, 4.6, 4.4 | 8.8, 10.2, 9.6 | 10.4, 11.0, 10.2 |

The host was busy during the first run of bca937f, which flatters the first ratio. These ratios include all that changed since bca937f. Hashing was not run at this width on the same build.
By themselves, on 133 nodes of a busy machine and mix seeds 1 and 2, bands for IRIs took a query from 16.6 and 20.0 ms to 12.6 and 12.3, and with literals to 10.7 and 9.1. Those runs had earlier widths.

The busiest of all is a voter, at about 0.1 of a core throughout: the leader confirms every query's snapshot. That is not work that bands move, and it stops growing at [2,000 a second](thin-shell.md#confirming-the-snapshot).

## What the messages are for

`scripts/query-messages`, 133 nodes in one zone, 5 million triples, mix seeds 1 to 3, after other queries had warmed the statistics.

| for a query | hashing | bands for IRIs | and for literals |
| --- | --- | --- | --- |
| tasks | 112.7 | 41.6 | 34.0 |
| text of the answer | 31.2 | 27.6 | 15.2 |
| other text, and statistics | 16.8 | 16.0 | 11.5 |
| **all** | **161** | **85** | **61** |
| round trips: the snapshot, stages, and the answer's text | 4.8 | 4.5 | 4.5 |
| the same, with one more for each stage that makes other calls | 5.3 | 5.1 | 5.1 |
| the main mix: messages | 446 | 209 | 162 |

Round trips fall only where a stage now fits into direct calls. A look-up by IRI takes 3, and one by a literal 4, as before.

## Six nodes

Bands do nothing for two shards. These are rough figures for the same build without them: 10 million triples, four cores of a machine that was two to six times oversubscribed, in turn with bca937f.

| over bca937f | CPU for a query | messages |
| --- | --- | --- |
| the varied mix at 200/s | 0.80, 1.26, 0.65 | 0.85, 0.81, 0.83 |
| its short queries at 400/s | 0.72, 0.60, 0.65 | 0.81, 0.78, 0.78 |

A short query made 44 system calls at 300 a second and 29 at 2,000, with those of idle nodes. A profile at 133 shards is flat: a third is the kernel, and no function of ours has over 0.6%.

## Real data

[`scripts/ontology-costs`](../scripts/ontology-costs): the Gene Ontology, ChEBI and the NCBI Taxonomy, on 133 nodes, with five kinds of query of our own. All three ways gave the same 6,000 answers.
It ran once, on a machine that was many times oversubscribed, so trust the counts more than the times.

| | hashing | bands for IRIs | and for literals |
| --- | --- | --- | --- |
| messages for a query | 101 | 81 | 69 |
| CPU for a query, ms | 14.0 | 13.4 | 11.5 |
| of that on the busiest node that does not vote | 0.14 | 0.16 | 0.16 |
| disk, MiB; the fullest over the mean | 178; 1.03 | 175; 1.04 | 172; 1.06 |
| `CONTAINS` over all labels, ms | 96 | 180 | 246 |

**The gain is much smaller here,** and the busiest node gains nothing. The taxonomy is four fifths of the triples, literals are over half of the bytes, and most hops have few rows.

## Writes, splits and repair

48 nodes, 5 million triples, the varied mix at 50/s and 10,000 written triples/s, with bands for IRIs. A shard was split and a disk was lost meanwhile. With hashing and with bands, no query or write failed,
and all 2,500 checked answers were right. The machine's load varied too much for the times to say anything.

## Widths

The bands lie end to end, each as wide as its namespace's [weight](../crates/load/src/bands/sample.rs). What gets no band is hashed over all of them, so leaving a namespace out is always safe.

| weight | the fullest of 133 shards over the mean |
| --- | --- |
| entries and distinct terms | 1.33 |
| entries, with those of objects counted 1.5 times, and room for the small bands | 1.27 |
| the same, and literals by the size of a dictionary that is really written | 1.29, at 40 million triples |

- **Counting terms was wrong.** In a sample of a large graph nearly every object is a different term, so namespaces that are linked to looked too large.
- **An object's entries take 0.75 of a subject's,** but with that weight the proteins would get 17 shards, and they are the busiest. So the papers' disks pay.
- **No band is narrower than 128 buckets.** The diseases would otherwise be on one shard. At first small bands overlapped their neighbours, which in a test with 150 namespaces overfilled a shard by two fifths. Now those that are too narrow share a range.
- **Literals on top of the other bands,** and not beside them, saved 14 to 17% of the messages, but made a disk 1.96 times the mean.
- **A wider band would do little for its busiest shard,** by counting: a hop of a thousand rows visits every shard of the band, however many those are. Only more replicas of one band would, and copies are of the whole graph.
- Balancing went by buckets, so nothing relieved a band that outgrew its sample. Balancing by bytes would split every band while sources are loaded one after another, and shards are never joined. So a node is
  [relieved](../crates/node/src/placement/review/crowding.rs) only when its disk is crowded.

The indexes did not grow (89 MiB against 92.5), although we had expected three more bits for each id.

Bands now [end where shards end](a-band-that-fills.md), where they can.

## Traffic

A sample says nothing of what is asked, so `--weight NAMESPACE=FACTOR` takes that from the operator. This is the median node's CPU in each band over the mean of all, without weights:
66 nodes, 30 million triples, the varied mix with seeds 1 to 5, and one run of 15 s each on a busy machine. Idle work is a quarter of the mean.

| | papers | trials | literals | compounds | proteins | genes | diseases |
| --- | --- | --- | --- | --- | --- | --- | --- |
| varied mix | 0.6 to 0.9 | 0.7 to 0.8 | 0.7 to 1.1 | 0.9 to 1.0 | **1.2 to 1.8** | 0.9 to 1.2 | 0.9 to 1.3 |
| main mix | 0.9 | **1.3** | 0.8 | 1.0 | 0.9 | 0.6 | 0.6 |
| disk | 1.22 | 0.76 | 1.22 | 0.97 | 0.84 | 0.67 | 0.28 |

The bands that could give shards up have the fullest disks, so there is room only for small factors.

**Repair** wanted twice the lost shard free, or else took the emptiest disk, and so chose the small bands whatever they were asked. Nodes now report their use of CPU over the last minute, and the least busy of those with room is taken.
With bands, a node also has room if it would be at most 60% full. Room still comes first: a crowded node would have its shards split and moved.

## Setting them safely

The leader takes them only while no counter has been used and no load is open. What may still hash the old way:

| who | why it does no harm |
| --- | --- |
| a write on its way | Its new terms are text, and the leader gives them their buckets. |
| a writer with an old layout | It asks the wrong shard, and "absent" would give a term a second id. So a shard that is asked for another's term vouches only for the time before the bands. |
| a replica | Its feed waits for the layout of each commit, so it knows the bands of any snapshot that it has. |
| a query | Every node uses the bands of the query's snapshot. Otherwise one computed term could get two ids. |
| a loader that was reading | It compares the bands once its load is open, and fails. |
| a backup by files | Its manifest has them. With other bands the terms are numbered anew. |

The store does not know them. It takes a stored term's bucket from its id, and is told the bands for a look-up, so merges, repairs and recoveries needed no change. It has lost one check by that: that an id is in its term's bucket.

## Statistics

No shard is a fair sample now. Asking all shards takes 266 messages, and on 399 nodes each node's cache is nearly always cold. So counts go through [a keeper](../crates/exec/src/dispatch/census/mod.rs), are kept longer the larger they are,
and come 256 at a time. The first 300 queries of a cluster took about 50 messages each for statistics, and the next 300 took under 2. A range of numbers is sampled on the predicate's fullest shard.

## What remains

- **The band for literals takes nearly all of a load's work on the dictionary.** At full size [that made most of 399 loaders fail](runs/forty-billion-again.md#the-load). [It stayed the default](bounding-loaders.md#the-band-for-literals-stays-the-default) until a subject's shard had the text of its triples. Now it takes `--band-literals`.
- A scan of a predicate, or from a hub, still has a task on every shard, since only the shards know that they have nothing.
- The join order prices a hop as if it woke all shards.
- A zone's first use of a rare predicate asks every shard, again after ten seconds.
- Without weights, the busiest band has 1.6 to 1.9 times the mean CPU.
