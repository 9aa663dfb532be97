# X21: the trail let two losses through, and refused sound updates

**Found by** the independent test of [the fix for staging graphs](X21-staging-graph.md), which had caused them.

| how it showed | cause | fix |
| --- | --- | --- |
| A graph was replaced after a failed `LOAD`, if the request also rewrote the staged triples in place. | The rewrite's `DELETE` counted as a clear, which forgets what a graph lacks. | It forgets nothing if the same operation may insert there. A failed `LOAD` into a staging graph is also followed through patterns that select or compute. |
| The same, with 100,000 staged triples, and a graph that `DELETE WHERE { ?s :p ?o }` had emptied. | After a spooled copy the graph cannot be examined, which passed for "not emptied". | That is asked before the copy. If even then it cannot be seen, any `DELETE` from the graph counts. |
| A 400 for keeping notes in a spare graph, if there were none. | The spare graph counted as missing. | The target of an earlier `INSERT` may be empty. |
| A 400 for merging all graphs, if the default graph was empty. | So did the default graph. | It may be empty in a `UNION` with others, or as an inbox that is drained after another source. |
| A 400 for triples that were computed from a subquery. | Its `?s ?p ?o` counted although it showed only `?s`. | Projections are heeded. |
| A 400 for an optional `COPY SILENT` over a staged graph. | A skipped override counted as a missing part. | It leaves a graph with triples whole. |

- **Tests.** `a_rewrite_does_not_make_up_for_a_missing_source`, `a_source_may_be_empty_if_nothing_has_gone_wrong` and `X21-large-staging-graph.py`. The differential model has learnt that an earlier target may be empty.
- **Cost.** Once a source is missing, two short queries for each graph that is filled. A mistyped name in such a `COPY SILENT` is taken at its word.
