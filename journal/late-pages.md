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

## Long answers again: what is left is the spool

Six nodes of 2 GiB on two cores, 21 million triples of seed 7 in tmpfs, no LTO, a load of 150 to 250 on the machine's 32 cores. With two cores, wall time follows CPU time.
For 4.98 million edges as TSV (468 MB) the profile was flat: the kernel 39%, the dictionary about 20%, the writer about 11%. The answer names 648,000 things, yet each of its 76 pieces fetched its own terms.

1. **The answer keeps the text that it has fetched,** from its 131,072nd row on, in up to 48 MB that it holds only while memory is ample. The dictionary's share fell to about 6%, but finding and copying the kept terms takes about 10%.
   We had expected to save 30%; a look-up in a table of 400,000 is a miss in the processor's caches. If terms do not recur, the table is dropped for a while.
2. **Prepared rows have a loop of their own,** on bytes, without a call for each separator. Its share fell from 8.3 to 5.8%.

Those shares are all that tells the two apart, since they were built together. CPU of all nodes in ms, median (worst) of five or seven runs in turn. Where the rows were compared, in the first, second and last case, they were equal.

| | bca937f | before | with both | wall: bca937f, with both |
| --- | --- | --- | --- | --- |
| those edges as TSV | 1,886 (2,388) | 2,048 (2,485) | 1,995 (2,308) | 1,955, 2,317 |
| as JSON, 752 MB | 2,426 (3,019) | 2,925 (4,074) | 2,388 (2,555) | 2,894, 2,662 |
| as TSV, with `stream=true` | 1,554 (1,729) | 1,677 (1,838) | 1,158 (1,405) | 1,967, 1,384 |
| any five million triples | 3,373 (3,470) | 3,766 (4,064) | 3,244 (3,385) | 3,168, 3,311 |
| a million accessions with their subjects | 433 (504) | 432 (503) | 435 (527) | 475, 487 |

**The aim of three times as fast is missed: a spooled answer is as fast as it was at bca937f.** Writing the spool's file is now 14% of the CPU, reading it 8%, freeing it 4.5% and its checksums 2%; the socket is 7%.
That is 0.7 s, more than the whole aim, before any row is made. Only a smaller spool, or none, can get below it.

| way | |
| --- | --- |
| LZ4 on each chunk | Tried on these bytes, outside hexad: 6.5 times smaller, for 0.35 s and 0.06 s back. It would save about 0.1 s. |
| spool each piece's terms and cells, and write the rows while sending | Not built. About 0.4 of the bytes here, but a slow reader would hold a piece of some MB, and its memory could not be refused any more. |
| stream by default | It would break the fourth promise. |
| batches of 262,144 rows | No change. |

The others, in the same way, with equal answers:

| CPU in ms | bca937f | now | ratio, where a tenth is the aim |
| --- | --- | --- | --- |
| `ORDER BY ?label LIMIT 10`, of 498,000 | 144 (216) | 54 (56) | 0.38 |
| `OFFSET 490000` of those labels | 789 (860) | 124 (141) | 0.16, and 0.21 of the wall time |
| `OFFSET 500000` of 996,000 accessions | 776 (891) | 118 (128) | 0.15, and 0.18 of the wall time |
| `CONTAINS(LCASE(?label), "chloben")` | 153 (171) | 52 (57) | 0.34 |
| `REGEX(?label, "chlo.*(mab\|nib)$", "i")` | 215 (237) | 95 (112) | 0.44 |
| `REGEX(?label, "[A-C]{3}[0-9]7")` | 295 (325) | 71 (75) | 0.24 |

Nothing was changed for these. In the profiles of the top and of `CONTAINS`, reading or matching the codes is a fifth to a third, and no other function has over 7%. A tenth would be 30 ns a label, about what matching alone takes.
Batches of 262,144 rows visit each block of the dictionary a quarter as often, and changed nothing: 56 ms against 53 for `CONTAINS`. So the aim needs an index in the order of the text, and one of substrings.
