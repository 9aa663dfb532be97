# X1, J3, V5: a source without triples emptied a graph

- **Found by** the independent tests of clients (X1) and of writes (V5). J3 was a known limit.
- **Showed** as a 204 and an empty graph: after a `PUT` of a byte-order mark, prefixes or a comment; after any empty source, if the graph had up to 1,000 triples; and in a race with a `POST`.
- **Cause.** The guard judged bytes, had a threshold, and counted in a query of its own.
- **Fix.** `PUT` and `LOAD` are judged after parsing, and the commit checks that the graph is empty. An empty default graph counts as a missing source.
- **Tests.** `a_put_of_no_triples_empties_no_graph`, `an_empty_default_graph_replaces_no_graph` and `an_empty_file_replaces_nothing`.
- **Changed tests.** The first two replace tests that demanded the loss. So did a case of `a_silent_copy_or_move_from_a_graph_that_does_not_exist_changes_nothing`, the last `PUT` of `a_request_that_is_incomplete_or_not_understood_destroys_nothing`, the `PUT` of `[]` in `published_data.rs`, and the model in `failed_transfer.rs`.
- **Cost.** It departs from SPARQL and the Graph Store protocol. Clients empty a graph by `DELETE` or `DROP`.
