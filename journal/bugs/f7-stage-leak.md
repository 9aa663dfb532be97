# F7: rows that a stage shares are not freed until the query ends

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Four path queries with a `UNION` in each round took a node of 128 MiB to 194 MiB.

**Cause.** A shard freed a relation only when a reader was known to be its last, and an inbox's own size was not reserved.

**Fix.** A relation that the coordinator drops is noted, as is the set of a search that gives up. Once 16 stages have left such
parts, their nodes are told to free them. An inbox reserves its own size, so whatever still leaks ends in a 422.

**Cost.** A new one-way message, which only queries of more than 16 stages send.

**Test.** memory: `the_rows_that_a_union_shares_are_freed_while_the_query_runs`, which fails on 3cbfda1. `F7-stage-leak.py` exited
with 1 before, and with 0 now.

**Attempts to break it.** Four clients ran paths, a `UNION`, a `MINUS` and a `NOT EXISTS` inside two `GRAPH ?g` over 8,000 graphs,
until their 15 s were up. The peak was 30 MiB.

Later, a nested path over 15,000 edges, and nested graphs with `OPTIONAL`, `UNION` and `MINUS` for six seconds, stayed below 60 MiB.
