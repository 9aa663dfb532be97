# Tops, late pages and long answers

## The first few by text

`ORDER BY ?label LIMIT 10` sent every row to its label's shard, decoded the label, made its sort key, and dropped nearly all. Now:

- One pattern that is sorted by its object is scanned by objects, so no row moves.
- A shard decodes three symbols of each term, and compares them with the worst key among the best so far. The slices of a task share that bound.
- A load numbers terms in the order of their text, so with `DESC` every batch would beat the last bound. A sample of each such batch therefore gets its keys first.

What remains is one cache miss or two for each term in the dictionary, which is 60% of the profile. A least key for each block of terms would not help, since a block mixes the literals of all predicates.
An index in the order of the text would make it a seek, at the price of a third table in the dictionary. That was not built.

## A page far into the order

Each task sorted `OFFSET + LIMIT` rows and shipped them, and the entry node sorted them again. Now a sample gives two keys around the page, and tasks only count the rows before the first. The counts prove that the page is enclosed, so a bad sample costs time and nothing else.
One row in (rows / 4√offset)^⅔ is sampled, which makes the sample and the enclosed rows fewest together. It is taken straight after the first scan, so that later joins are not paid twice.

A page without `ORDER BY` goes the same way, by ids. It still reads its whole pattern. Stopping early needs an index in the page's order, and is still not built.

## Long answers

Five million rows took as much wall time as CPU time, although the next piece's text was meant to be fetched while the last was written: the coordinator did both. Up to three pieces are now fetched by jobs of their own.
Escaping, the spool and sending still follow each other on one core.

## Figures

Six nodes on four cores, 20 million triples, optimised without LTO, beside other work (load 60 to 150). CPU time of all nodes in ms, three runs in turn with bca937f, the first of them cold. Ordered answers were equal.
The changes were not measured apart.

| | bca937f | now | aim |
| --- | --- | --- | --- |
| `ORDER BY ?label LIMIT 10` | 541, 435, 339 | 284, 80, 88 | a tenth: missed |
| the same, descending | 364, 238, 267 | 38, 81, 52 | |
| the same, after a join | 148, 174, 129 | 121, 105, 90 | |
| `OFFSET 500000` of 950,000 texts | 1,183, 1,121, 850 | 137, 143, 179 | a tenth: missed |
| `OFFSET 500000` of 4.7 million rows, by an IRI | 4,493, 3,400, 3,431 | 474, 368, 327 | a tenth: about met |
| `LIMIT 100 OFFSET 0` of those, unordered | 3, 6, 4, in no stable order | 98, 69, 71 | |
| 4.7 million rows as TSV, wall time | 1,536, 1,569, 1,677 | 1,976, 1,531, 1,301 | a third: missed |

An unordered page now takes 15 ns for each solution, where [paging.md](paging.md) had 50 on other data. Fetching ahead needs idle cores, and there were none, so its gain is not shown.
