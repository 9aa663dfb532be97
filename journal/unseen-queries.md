# Other people's queries

One of the planner's estimates had been corrected on WatDiv, so WatDiv no longer showed anything about unseen work. Its queries
are also plain joins. We took BSBM's graph and 20 templates, and the queries that Sparqloscope generates for that graph, which try one
feature of SPARQL each. [benchmarks.md](../docs/benchmarks.md#other-graphs-and-queries) has the commands and the totals.

**The first run found no wrong answer, and much that was slow.** hexad took over twice the better peer's time on 3 of BSBM's 20, and
on 47 of Sparqloscope's 101. Our own mix has only `COUNT(*)`, filters only on numbers held in ids, and no `MINUS`, so no profile
of it could have shown these. Times are in ms, from [one run in turn](../docs/results/bsbm-after.txt) on a shared machine.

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

21 of 100 are still over twice the better peer's time:

- **QLever does not scan** for 11 of them, to judge by its times. It knows how many triples, subjects and objects it has, and its ids are in
  the order of their text, which answers `MIN`, a prefix and a language. We gave up ordered ids to take writes ([ids](ids.md)).
- **One query has one task on each shard**, and six nodes have two shards by default, while Virtuoso had six threads. With `--shards 6`
  the geometric mean falls from 22.6 to 13.5 ms. We kept the default, since we did not measure what more shards cost the main job.
  Splitting a long scan within a shard would serve both, and is not built.
- **`EXISTS` always starts from the outer rows.** With a tiny inner pattern, Virtuoso takes 0.8 ms to our 27.
- **A bad plan is near in BSBM's BI 5.** With six shards one instance took 4.7 s and once over 10 s, against 0.1 s with two. A subquery's keys are
  taken to be distinct in every column, so ten countries looked like 30,770, and it walked from them to 93 million rows.

## What went wrong in measuring

- The first run after the changes was on a VM that lost up to 14% of its time to its host. Small queries were five to ten times slower
  in every store, and on BSBM Virtuoso came out ahead, 39 ms to 45. It is [kept](../docs/results/bsbm-noisy.txt), but we ran it again elsewhere.
- The client first marked an answer only if no other store gave it. With three builds of hexad in one run, they would vouch for each other.
  It now compares all with the first.
- Recording BSBM's driver cut the last query short, and the empty query looked like a failure of two stores.
