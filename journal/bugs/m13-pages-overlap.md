# M13: pages overlapped, and left rows out

Status: fixed

**How it showed.** With no writer, paging through 350,000 rows with `LIMIT` and `OFFSET` but no total order left 8 to 37% of them on no page.

**Cause.** The slice was cut from the rows in the order of their arrival from the shards, and the sort left ties in that order too.

**Fix.** A sliced query breaks ties by its columns. [The design, its options and its cost](../paging.md) have their own entry.

**Test.** algebra: `paging`. Five of its six tests fail on bca937f. The sixth, `a_short_answers_first_page_needs_no_offset`, passed there in the one run, and guards
against the fix itself: see the design.

**At size.** 600,000 subjects on six nodes of 128 MiB, in pages of 97,000 from one node after another. The times are of a development build beside an optimised bca937f, on a busy machine.

| query | rows | on some page with bca937f | now |
| --- | --- | --- | --- |
| one pattern | 600,000 | 375,212 in 3 s | all, in 4 s |
| a computed column, under a partial order | 600,000 | 513,008 in 158 s | all, in 124 s |
| `DISTINCT` | 200,000 | all, in 1 s | all, in 1 s |
| groups by a sum of doubles | 200,000 | 174,271 in 6 s | all, in 6 s |

**Attempts to break it.** On six processes with 60,000 triples, 32 queries were paged with each page sent to a random node, and compared with their whole answers. They covered `SELECT`, both kinds of `CONSTRUCT`, `DESCRIBE`, `DISTINCT`, `REDUCED`, ties among equal values of different types, aggregates as columns and as keys, paths, `UNION`, `OPTIONAL`, `MINUS`, slices in subqueries and in `GRAPH ?g`, `stream=true` and the union graph. No row was lost. No node failed and no shard moved meanwhile.
