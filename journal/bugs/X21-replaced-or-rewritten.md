# X21: the trail took a rewrite for a replacement, and tidying for a source

**Found by** the independent test of [df4a536d](X21-regressions-of-the-trail.md), which had caused the first four.

| how it showed | cause | fix |
| --- | --- | --- |
| Tidying a missing staging graph let its copy empty a graph. | Any target of an `INSERT` might be empty. | Not if the clause needs that graph itself. |
| A timestamp let an empty default graph replace a graph. | Any template passed for another source. | Its terms must come from another graph, and its subject must not be a constant. |
| A 400 for an empty inbox and then a rewrite in place. | The rewrite's `DELETE` was a clear. | A graph that is refilled from its own triples is not cleared. |
| A 400 after a failed `LOAD` that replaced nothing. | Each graph that was read was paired with each that was written, and a later emptying was a replacement. | Terms are followed by their variables. The destination is judged as it was when it was to be filled. |
| `DROP ALL; LOAD SILENT <missing> INTO GRAPH <new>` emptied the store. | Only the destination's own triples counted. | After a clear of all graphs, a failed `LOAD` may leave none of them gone. |

The first four have one cause: the trail knew which graphs an operation names, and not where its triples come from. `flows.rs` now says that.

**Simpler rules,** each ruled out by reading the tables, without a trial:

| refuse if | it fails on |
| --- | --- |
| a graph loses all its triples, and any graph that was read is empty | a derived graph whose inbox is empty |
| a graph ends empty | a timestamp, or one part of a release |
| a graph was empty when its source was missed | a queue whose items were all done, and inserting a release before deleting the old one |

A misspelt graph and an empty inbox are the same state, so what happened cannot decide alone. The text must say that a whole graph was to be copied.

- **A wrong first version** took any triple from the graph itself for a rewrite, so that tombstones or kept notes hid a clear. A clear is a rewrite only if the template's predicate is a variable.
- **Tests.** `missing_sources.txt` has accidents and sound updates, beside the older tables of `emptied_by_accident.rs`. It is the independent statement of the rule.
- **Changed test.** The differential model no longer takes tidying for a source, or a later emptying for a replacement. It shares no code with the node, but has the same author, and knows only transfers as copies.
- **Cost.** After a failed `LOAD`, one short query for each source of a selection, and a list of graphs after a clear of all. `DROP ALL` with an optional `LOAD SILENT` gets a 400 if it retires a graph.
