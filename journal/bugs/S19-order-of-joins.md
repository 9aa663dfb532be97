# S19: a limited token reads hidden triples from the order of its rows

Status: fixed

Found by: the tester of access.

**How it showed.** The order of a product's rows, or of a `GROUP_CONCAT`, showed which side was joined first. Eight queries gave the exact number of hidden donors with a disease.

**Cause.** Plans followed the counts of all graphs, and answers followed the plans.

**Fix.** For a client that may not read all graphs, the planner takes fixed guesses in place of statistics and degrees (`planner/guesses.rs`).
And its queries are lowered with `RowOrder::ByTerms`: the tie-breakers of [paging](../paging.md) order every answer, slice and `GROUP_CONCAT` by a hash of the terms, and `SAMPLE` takes the least.

**Other options.** By reading, guesses alone leave hubs, ids and the ends of batches, which all follow hidden entries and decide the rows of a `LIMIT`. One order alone leaves plans that run out of memory or not.
Counting only the token's graphs would take a scan for each pattern, since no index begins with the graph.

**Cost.** Such a token's answers are all sorted, its `LIMIT` does not stop early, its joins may start at the wrong end, and it has no cache of plans. On a million triples, in a development build on a busy machine, `LIMIT 10` took 0.8 s where an administrator's took 7 ms, and all rows took 6.2 s against 1.3 s. A look-up took the same. [Its joins and limits were mended later](limited-tokens-joins-time-out.md).

**What is left.** Rows still travel by hubs, and operators still choose by their indexes, which shows in time and memory. The order of evaluation shows in the values that a `SERVICE` is sent, and among rows that differ only in new blank nodes.

**Test.** differential: `limited` grows and then drops the hidden graphs, and compares the status, headers and bytes of each reply.
