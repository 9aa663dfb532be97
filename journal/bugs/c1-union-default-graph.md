# C1: with a union default graph, an update acted on other triples than a query finds

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** With `--union-default-graph`, a `DELETE` with `FILTER NOT EXISTS` deleted three people where the same pattern in a query found one.
`DELETE WHERE` got 204 and deleted nothing, and `COPY DEFAULT TO :b` emptied `:b`.

**Cause.** An update always reads the real default graph, and the setting was silently ignored.

**Fix.** Under the setting, `crates/node/src/update/union.rs` refuses with a 400 every update that reads the default graph, empties it, or has a `DELETE` template
without a graph. It looks after `ADD`, `COPY` and `MOVE` have been expanded, and uses the walk that finds an update's reads, so paths, subqueries and `EXISTS` are
covered. `DELETE DATA` without a graph is refused only if a named graph has one of its triples. `union-default-graph=false` on an update says that the real default
graph is meant, so that its triples can still be changed.

**Cost.** Those updates must name their graphs, or carry the parameter. Under the setting, `DELETE DATA` without a graph runs a query, and can conflict.

**Test.** writes: `with_a_union_default_graph_an_update_acts_on_what_a_query_finds_or_is_refused`, which fails on 3cbfda1. The reproduction script showed the bug on 3cbfda1, and now holds.

**Attempts to break it.** Seventeen updates, with the default graph read in a path, `MINUS`, `BIND`, `ORDER BY` or an aggregate, named in `ADD`, `MOVE`, `COPY` and
`CLEAR`, and deleted from under `USING` or after an insert of the same request. All twelve unsafe ones were refused, and the five that name their graphs or only add were
taken.

Twenty-nine more had `EXISTS` in `GROUP BY` and `HAVING`, paths that may have no steps, subqueries under `GRAPH`, `WITH` beside `USING`, and `using-graph-uri`. Each was refused, or changed only what it named.

`USING NAMED` alone has an empty default graph, as `FROM NAMED` has in a query. `SILENT` transfers, `EXISTS` deep in an expression, and a `DELETE DATA` of a triple that the same request had put in a named graph were refused.
