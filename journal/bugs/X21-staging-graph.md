# X21: a missing graph cost another its triples, by way of a staging graph

- **Found by** the independent tests of [the earlier fix](X21-missing-source-by-way-of-another-graph.md).
- **Showed** as a 204 and a partial graph after `ADD part TO stage; ADD SILENT missing TO stage; MOVE stage TO g`, or the same with `INSERT … WHERE`. Two harmless updates got a 400: one with `CLEAR ALL` after a failed `LOAD`, and `MOVE g TO t; MOVE t TO g; MOVE g TO g`.
- **Cause.** Only a failed `LOAD` made a graph incomplete, only a transfer passed that on, and only a clear by name ended it.
- **Fix.** Every skipped source makes it so, `INSERT … WHERE` passes it on between the graphs that it names, and any clear ends it. A `COPY` or `MOVE` of an incomplete graph is refused only if a triple would go, and one of a graph to itself only if that is empty.
- **Not chosen.** Refusing every `CLEAR; INSERT … WHERE` that finds nothing: a derived graph may rightly become empty. Only the template of an `ADD` counts there.
- **Test.** New cases in `a_missing_source_costs_no_graph_by_way_of_another`.
- **Cost.** One short query for each source, in updates that both stage and remove. Graphs that a variable names are not followed.

## That fix (39989b5c) is undone, and the bug is open

It refused sound updates: `ADD SILENT missing TO g; MOVE g TO h; MOVE h TO g`, a random update of the differential test, and any that read an empty inbox or `OPTIONAL` graph.
Its tester also found that `CLEAR g; INSERT DATA …; COPY g TO g` now lost `g`, and that spooled deletes went round it.
A second version (the branch `x21-staging`) mended the tester's cases, but by reading not the first two: it cannot tell a staging graph from a lasting one that a skipped `ADD` names.
