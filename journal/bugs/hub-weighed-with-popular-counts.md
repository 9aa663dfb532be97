# The first query on a hub scanned whole predicates

**Found by** the engineer who traced the tail of the disease subtrees, on [a model of two full shards](../tail-on-hubs.md).

**How it showed.** In a cluster with bands, 2 to 5% of the subtrees took 1 to 7 s, and the same query took some tens of milliseconds when it was asked again.

**Cause.** A node that lacks a count asks the census's keeper, and is given the 256 most popular counts as well. The census handed all of them to its caller.
The planner weighs the hubs among some rows by adding up the counts that it gets, so the hub seemed to have more entries than its predicate. The plan then scanned both predicates whole.
Each node did that for each hub, if it lacked the hub's count and had fetched no counts for a second.

**Fix.** The census gives one count for each question, and no others. Its other callers look their counts up by question, and were not affected.

**Test.** `the_first_query_on_a_hub_reads_only_the_hub` in `crates/node/tests/census.rs`.
