# Long scans: other people's queries again

The engine had been largely rewritten since [it last met other people's queries](unseen-queries.md), and tuned only on our own mixes. So we ran Sparqloscope and BSBM on 19.8 million triples, and WatDiv on 10.9 million,
beside bca937f and Virtuoso 7.2.5 ([every query](runs/results/unseen-queries-again.txt)). All had four cores of a busy machine, where runs differ by a third. **QLever was not run:** Debian and conda-forge have no build of it.

**No answer of hexad's was wrong.** The stores differ where SPARQL leaves the answer open, and where Virtuoso departs from it, as before.

| geometric mean of medians, ms | now | bca937f | Virtuoso | over twice Virtuoso's time |
| --- | --- | --- | --- | --- |
| Sparqloscope on BSBM's graph | 6.1 | 10.9 | 44.1 | 0 of 100 |
| BSBM, without BI 4 | 6.8 | 7.2 | 10.3 | 1 of 18, which Virtuoso answers wrongly |
| WatDiv | 2.9 | 3.7 | 3.5 | 0 of 20 |
| Sparqloscope on WatDiv's graph, **unseen**: before the last two changes below | 4.3 | 6.2 | 34.4 | 1 of 75 |

**The target was at most 5 of Sparqloscope's over twice the better peer's time, and it is not shown.** Against the times that QLever had on another day and six cores, 7 are, where 21 were:
the numbers of subjects and of objects, a language, two prefixes, a `MIN` of text and a `GROUP_CONCAT`. The generator may have picked other predicates then.

## What was slow, and what each change gained

Our mixes seek from a few constants. These queries read whole predicates. CPU time in ms, least of three. Each example reaches only the changes in its row, except that the sums of a block help most of them a little.

| cause | change | example | before | after |
| --- | --- | --- | --- | --- |
| Every key of a join was searched for, and each match decoded alone | Dense keys are merged with the block, and adjoining hits decoded together (0724356) | three large predicates; two on both columns | 178; 181 | 138; 98 |
| A block's sums were pushed a row at a time | A column at a time (92acbf2) | distinct subjects | 108 | 84 |
| `isBlank` and its like tested every row | Ids sort by kind, so the scan has ranges (2060ca2) | blank nodes; literals | 138; 149 | 0.4; 46 |
| `LANG` and `DATATYPE` fetched whole texts | A term begins with its type, and one row of each type is evaluated (fba483c, c901c02) | 560,000 reviews; datatypes by predicate | 717; 4,364 | 52; 1,235 |
| So did `MIN` and `MAX` | The first bytes rule a term out (a9a1220) | those reviews | 576 | 98 |
| A computed float was spelled, and parsed again to be added | It is added as it is (ed3aed1) | BI 8 | 2,443 | 2,149 |
| Groups of a sorted scan met in one large table | Each slice finishes its own (c0054bd) | by subject and predicate | 3,203 | 1,561 |
| Objects were shipped to be grouped, because a few are hubs | Only the hubs are (a03f9da) | distinct objects | 409 | 95 |
| A million groups tied for the top ten, and each got a sort key | Ids decide first (e2ab269) | counts by object | 205 | 101 |
| `REGEX` never used the word files | It does if it spells the start of a word, even with `i` (c7ce5ac) | `^Pains.*(ing\|ed)$`, against a pattern that is sifted | 65 | 4 |
| A search among the shards gave up only after the round that exploded. Its rows then seem to have left no room to condense | It counts the next round too (df503f8) | `friendOf/follows+` | timed out at 30 s | 774 |
| Ordering a large star combined its centre's statistics again for each candidate | They are remembered (0780bca) | Sparqloscope's largest star | 4.6 | 2.3 |

The count of that path, 314,931,257,440, equals the sum of products of two grouped queries on bca937f.

## What did not work

- **Finishing groups in slices first made the top ten slower,** 205 ms against 130: each slice ranked its own ties. Hence e2ab269.
- **Merging a scan's runs in place** (7ea3d8c) had a fifth of a profile against it, and gained nothing that we could measure.
- **First bytes do little for IRIs,** which share 70 of them: 405 ms against 438 for a `MIN` and a `MAX` of subjects.
- **[Cutting shorter scans into slices if they read text](variants/short-slices-for-text.patch)** took a `CONTAINS` of 82,000 labels from 11.9 to 7.3 ms, for a quarter more CPU over seven such queries.
  Nodes that share a machine each think its cores idle, so we left it out.

## What is left

| against bca937f, on 560,000 titles | target | measured |
| --- | --- | --- |
| CPU of a `REGEX` with the start of a word | a tenth | a sixtieth |
| of another `REGEX`; of `CONTAINS` | a tenth | **a fifth; 0.3** |
| of `ORDER BY ?title LIMIT 10` | a tenth | **0.15** |
| five million rows written | three times as fast | **no faster** on four cores |
| distinct subjects for each predicate | 3 s for 300 million triples on 8 cores | 0.4 s of CPU for 19.8 million, a ninth. In proportion that is 0.8 s, but **that size was not run** |

- A join of two large predicates takes 35 to 45 ns a key, where decoding both columns would take about 5. Keys of 24 bytes, hits, matches and counts are each a pass of their own.
- A term's first bytes cost about 100 ns. Most of that is finding its block, [as before](text-filters.md).
- The five million rows are 822 MB and 2.6 s of CPU. About half is in the kernel, which copies them into the spool, out of it and into the socket. No function of ours has over 7%.
- **One query is slower than in bca937f:** `LIMIT 100000` takes 42 ms against 31, since [its rows are now ordered](paging.md).
- BI 4 is a cross product. Two product types took 0.8 and 1.6 s, against bca937f's 2.0 and 3.4 and over 15 for Virtuoso. A third took both 09234df and bca937f over 20 s.
- The word files add 32% to BSBM's store, which is mostly long texts, and 7% to WatDiv's. The target was 15%.
- `GROUP_CONCAT` over all the reviews takes 9 s of CPU. Each result is given an id by its shard, even if only its length is wanted.
