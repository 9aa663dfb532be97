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
