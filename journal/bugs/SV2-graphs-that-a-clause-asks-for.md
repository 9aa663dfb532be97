# SV2, LA2: a delete against a missing graph still emptied another one

- **Found by** two independent tests of the fix of CL1.
- **How it showed.** A prune got a 204 and emptied its graph if the missing name was one of several computed ones in an `IN` or `||`, was renamed in a subquery, or was looked up after its `GRAPH ?g`, or if the `EXISTS` was bound to a variable.
- **Cause.** The check chose the parts of the clause that decide `?g` by their form and place.
- **Fix.** [One rule](../asked-graphs.md), which is judged on the clause's solutions. The same work showed that a subquery's own `?g` was excused if a template wrote to another `?g`.
- **Tests.** writes: `a_graph_that_is_asked_for_must_exist_however_the_clause_asks`, and five more lines of `missing_sources.txt`. `fixed/LA2-*.py`, `fixed/one-of-two-computed-sources.py` and `fixed/source-renamed-in-a-subquery.py`.

The independent test of this fix found that it refused renames, ordered batches and flags by provenance, although no graph was missing. [They commit again](../asked-graphs.md), which `a_look_up_may_find_other_things_than_graphs_where_a_missing_one_can_only_spare_triples` shows.

That test also emptied a graph through a catalogue that is joined on `SAMPLE(?g)`, as earlier versions allowed too. Every aggregate was taken to need the graph's triples. `SAMPLE`, `MIN` and `MAX` of the name are now copies of it, which `an_aggregate_that_picks_a_name_asks_for_a_graph_as_that_name_does` shows. An aggregate that computes with the name still asks for no graph.
