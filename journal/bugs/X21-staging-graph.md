# X21: a missing graph cost another its triples, by way of a staging graph

- **Found by** the independent tests of [the earlier fix](X21-missing-source-by-way-of-another-graph.md).
- **Showed** as a 204 and a partial graph after `ADD part TO stage; ADD SILENT missing TO stage; MOVE stage TO g`, or the same with `INSERT … WHERE`. Two harmless updates got a 400: one with `CLEAR ALL` after a failed `LOAD`, and `MOVE g TO t; MOVE t TO g; MOVE g TO g`.
- **Cause.** Only a failed `LOAD` made a graph incomplete, only a transfer passed that on, and only a clear by name ended it.
- **Fix.** Every skipped source makes it so, `INSERT … WHERE` passes it on between the graphs that it names, and any clear ends it. A `COPY` or `MOVE` of an incomplete graph is refused only if a triple would go, and one of a graph to itself only if that is empty.
- **Not chosen.** Refusing every `CLEAR; INSERT … WHERE` that finds nothing: a derived graph may rightly become empty. Only the template of an `ADD` counts there.
- **Test.** New cases in `a_missing_source_costs_no_graph_by_way_of_another`.
- **Cost.** One short query for each source, in updates that both stage and remove. Graphs that a variable names are not followed.

## That fix (39989b5c) was undone

It refused sound updates: `ADD SILENT missing TO g; MOVE g TO h; MOVE h TO g`, a random update of the differential test, and any that read an empty inbox or `OPTIONAL` graph.
Its tester also found that `CLEAR g; INSERT DATA …; COPY g TO g` now lost `g`, and that spooled deletes went round it.
A second version (the branch `x21-staging`) mended the tester's cases, but by reading not the first two: it cannot tell a staging graph from a lasting one that a skipped `ADD` names.

## The fix that stayed

A graph may not lose a triple by being replaced with a copy of something missing, directly or by way of graphs that the update creates, clears or removes.

Both earlier versions judged each operation as it ran, when it is not known whether a graph lasts, or gets its triples back. Now the operations leave a trail, which is judged once, at the end.
That also ends the two needless 400s. A `DELETE WHERE` of `?s ?p ?o` counts as a clear by its form, so its size no longer matters.

- **Not guarded, on purpose.** An `INSERT` that selects or computes. A misspelt graph and an empty inbox are the same state, so `CLEAR open; INSERT … WHERE { GRAPH inbox { ?s a :Open } }` cannot be refused for the one and taken for the other.
- **Tests.** Three tables of `emptied_by_accident.rs`, of which one has only sound updates, and `X21-sources-of-large-updates.py`.
- **Changed test.** The differential model has learnt the rule, since random updates sometimes have just this form. It searches backwards from each lost triple, where the node goes forwards.
- **Cost.** One short query for each source of a copy that is written with a pattern. If a source is missing, two scans of each replaced graph's new triples. An optional part of a release needs a request of its own, as it does without a staging graph.

Its independent test found [three regressions](X21-regressions-of-the-trail.md), and [spellings that are still open](X21-other-spellings-of-a-copy.md).
