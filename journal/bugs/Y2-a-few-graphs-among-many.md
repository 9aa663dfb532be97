# Y2: with many graphs, a query of one gets a 422

Status: fixed

Found by: the tester of stress and limits.

**How it showed.** With 300,000 graphs at 128 MiB, a path or subquery under `GRAPH ?g` was refused although `?g` was bound to one. So was `GRAPH ?g { }`.

**Cause.** The planner reserved a fragment for every graph of the store before it looked at the rows.

**Fix.** The list of graphs is streamed past the bound names, and only those are held. `GRAPH ?g { }` is a join with that stream.

**Cost.** None. The store's graphs are still listed once for such a query.

**Test.** memory: `a_query_holds_only_the_graphs_that_it_visits`.
