# With `infer`, a path lost its rows from a class that only the axioms name

**Found by** the independent test at a biobank (US1, US9), the recorded check (RC3) and the test of clients (CL3).

**How it showed.** With the ontology in a named graph, `:Lung :developsFrom ?o` gave two rows, and `VALUES ?x { :Lung } ?x :developsFrom ?o` none. An update stored the short answer.
In the other direction, `VALUES ?s { :unknown } ?s (:a|:b*)+ ?o` gained a row. `ADD :g TO :g` with `infer` stored nothing.

**Cause.** In no steps, a path leads from a variable's value to itself only if that is a node of the graph. The engine tested that among the stored triples, and dropped an origin that failed, with all its longer paths.
The rewriting knew that an inferred graph has more nodes, and patched the outermost path with a `UNION` in a subquery. That missed the paths inside a chain's own expansion, and the subquery hid a nested path from the engine's rule for constants.

**Fix.** The report suggested testing only the pairs that were reached in no steps. The search does not know those apart from cycles, and the second fault would have stayed.
So the patch is gone, and the engine's closure takes the further nodes as a plan (`Closure::further_nodes`). It then follows the same rule on the inferred graph as a store with the closure does on its own.
The repetitions that the rewriting itself makes are always joined with an edge, so they are marked as needing no test. That also gives their steps fixed edges, so the short walk and the condensation apply to them.
An `ADD` with `infer` is now only its `INSERT`. That also mends an `ADD` from an empty default graph, which has the edges of restrictions.

**Cost.** None was measured. A path with `*` between two variables no longer has its step twice.

**Tests.** `tests/tests/reasoning/random.rs` now also draws walks: recursive chains, restrictions between classes that no fact names, axioms in another graph, and origins from `VALUES`, `FILTER` and joins. Both of its new tests fail on their first seed with 14e1b461.
The earlier draw had those parts only by rare chance. `a_class_that_no_fact_names_is_a_node_of_the_graph_and_an_unknown_term_is_none` and `add_stores_what_follows_in_the_graph_itself_and_from_an_empty_one` have the reported cases.
