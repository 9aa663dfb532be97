# Other people's queries

One of the planner's estimates had been corrected on WatDiv, so WatDiv no longer showed anything about unseen work. Its queries
are also plain joins. We took BSBM's graph and 20 templates, and the queries that Sparqloscope generates for that graph, which try one
feature of SPARQL each. [benchmarks.md](runs/benchmarks.md#other-graphs-and-queries) has the commands and the totals.

**The first run found no wrong answer, and much that was slow.** hexad took over twice the better peer's time on 3 of BSBM's 20, and
on 47 of Sparqloscope's 101. Our own mix has only `COUNT(*)`, filters only on numbers held in ids, and no `MINUS`, so no profile
of it could have shown these. Times are in ms, from [one run in turn](runs/results/bsbm-after.txt) on a shared machine.

| cause | change | example | f6f012b | 4f85901 | better peer |
| --- | --- | --- | --- | --- | --- |
| `COUNT(?x)` fetched the text of every `?x` | It reads ids. If `?x` is always bound it counts rows, and the column goes (092bb45). | all triples | 960 | 130 | 3.0 |
| `?a = ?b` between two patterns scanned one of them whole | The small side's keys are sought (092bb45). | BSBM BI 2 | 174 | 7.2 | 14.2 |
| `MINUS` shipped its keys even for a star | It is `NOT EXISTS`, tried in place (092bb45). | two large predicates | 435 | 102 | 62 |
| `=` and `!=` fetched text for IRIs | Ids decide if one side cannot be a literal (7e1a3a2). | `?s != ?o` | 810 | 48 | 27 |
| An expression was evaluated for each of many equal objects | A scan for objects alone reads them in order, and a run becomes one row with a count (7e1a3a2). | `SUM(YEAR(?o))` | 370 | 16 | 27 |
| Text over 96 bytes a term was fetched twice in every batch | A fetch expects what the last one found (dbdfbcf). | `MIN` of titles | 281 | 111 | 15 |

Other commits lie between those two as well, so a row is not the effect of its change alone.

The equality join led us to try a shape that neither benchmark has: `OPTIONAL { … FILTER(?inner = ?outer) }`, and the same in
`NOT EXISTS`. It was a cross product, 3.6 and 3.5 s for 737 rows against 56,000. Seeking the key made that 37 and 18 ms (ed5e6a3; one run
each, by `explain=analyze`). Numbers are still compared in pairs, since `1 = 1.0`.

## What is left

At 4f85901, 21 of 100 were still over twice the better peer's time:

- **QLever does not scan** for 11 of them, to judge by its times. It knows how many triples, subjects and objects it has, and its ids are in
  the order of their text, which answers `MIN`, a prefix and a language. We gave up ordered ids to take writes ([ids](ids.md)).
- **One query has one task on each shard**, and six nodes have two shards by default, while Virtuoso had six threads. With `--shards 6`
  the geometric mean falls from 22.6 to 13.5 ms. We kept the default, since we did not measure what more shards cost the main job.
  Splitting a long scan within a shard would serve both, and was [built later](fewer-stages.md).
- **`EXISTS` always starts from the outer rows.** With a tiny inner pattern, Virtuoso takes 0.8 ms to our 27. It [no longer does](fewer-stages.md).

## Keys with few values, and counts

Both were found above and mended later. Figures are CPU time in ms, for three runs in turn on a shared machine, with half that graph on six shards
([every query and run](runs/results/bsbm-estimates.txt)). Other commits lie between the two as well.

| query | fe843e6 | 746863e |
| --- | --- | --- |
| BSBM's BI 5, for the worst product type of 17 | 7,889 to 8,647 | 272 to 286 |
| `EXISTS` on a product and a country | 10,583 to 11,049 | 101 to 119 |
| the same with `MINUS` | 11,929 to 13,772 | 136 to 150 |
| a join of two grouped subqueries | 73 to 83 | 38 to 42 |
| counting all triples | 167 to 180 | 10 to 12 |
| counting them by predicate | 357 to 400 | 12 to 14 |
| counting distinct subjects | 416 to 476 | 133 to 154 |
| counting distinct objects | 651 to 759 | 518 to 556 |

**BI 5 was one case of many** (dbdac8d). The keys passed into a pattern were taken to be distinct in every column, so ten countries looked like 31,670, and the
planner walked from them to 48 million rows. `OPTIONAL`, `EXISTS` and `MINUS` pass keys in the same way, and we wrote one query of each to see: all three were 30 to 100 times too slow.
Counting each column's values would cost a sketch in every task. We assume the worst instead: of several columns, any may have so few values that each finds all its matches.
The same rule for a nested pattern's *own* columns would have made a union of two large predicates look like a cross product. So those take the counts of the patterns inside, and
its size comes from the planner, where it had been that of its smallest pattern. Two sides that both lack counts had been expected to have no row in common; now each row of the smaller has one partner.

**A count decoded what it did not read** (4197006). Seven tenths of the profile of `COUNT(*)` was turning tries into rows and rows into columns. A block's trie already says how many entries
lie under each prefix. Stored totals, as QLever has, would be faster still, but a snapshot with deletes and repeated inserts has no exact total. So a scan
[adds up](../crates/store/src/scan/mod.rs) each block that no other layer overlaps, and reads the rest as before. A scan for predicates alone also takes the ordering that begins with them.
Blocks of several graphs, or with writes among them, gain nothing until a merge, and neither does the union of all graphs. Distinct subjects and objects still go through a hash table.
We took out each of the three guards in turn. The store's random histories missed one, for a quad whose versions lie in two blocks, which now has a test of its own.

## What went wrong in measuring

- The first run after the changes was on a VM that lost up to 14% of its time to its host. Small queries were five to ten times slower
  in every store, and on BSBM Virtuoso came out ahead, 39 ms to 45. It is [kept](runs/results/bsbm-noisy.txt), but we ran it again elsewhere.
- The client first marked an answer only if no other store gave it. With three builds of hexad in one run, they would vouch for each other.
  It now compares all with the first.
- Recording BSBM's driver cut the last query short, and the empty query looked like a failure of two stores.
