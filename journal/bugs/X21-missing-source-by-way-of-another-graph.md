# X1, X21, X22: missing sources that the guards missed, and a harmless one that they refused

**Found by** the independent test of the fixes for [X1](X1-source-without-triples.md) and [X21](X21-missing-part-of-a-release.md). All but the last showed as a 204 and a graph that had lost its triples.

| request | cause | fix |
| --- | --- | --- |
| `PUT` of a form with one empty file | Only the sum was judged. | Each document is. |
| `LOAD SILENT missing INTO stage; MOVE stage TO g` | Only the `LOAD`'s own graph was guarded. | That graph is incomplete until it is cleared, as is each that is filled from it, and replaces no other. |
| `MOVE DEFAULT TO new; DROP GRAPH g` | An empty default graph was judged by its destination alone. | It counts as missing if the update reduces any named graph that has triples. |
| `CLEAR GRAPH g; ADD g TO g` | The operation was dropped before the guard. | It stays as a check. |
| `LOAD prefixes; ADD g TO all` got a 400 | `ADD` and `INSERT … WHERE` counted as removals. | Only operations that can remove count. |

- **Tests.** `a_form_with_one_empty_file_replaces_no_graph`, `a_missing_source_costs_no_graph_by_way_of_another` and `a_file_without_triples_is_loaded_by_an_update_that_removes_none`. The differential model now sees transfers of a graph to itself.
- **Cost.** More departures from SPARQL, which the changelog names.
- **What remained.** [`ADD SILENT` and `INSERT … WHERE` into a staging graph](X21-staging-graph.md).
