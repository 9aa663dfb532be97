# X21: the trail took a rewrite for a replacement, and tidying for a source (partly open)

**Found by** the independent test of [df4a536d](X21-regressions-of-the-trail.md), which had caused the first four.

| how it showed | cause | fix |
| --- | --- | --- |
| Tidying a missing staging graph let its copy empty a graph. | Any target of an `INSERT` might be empty. | Not if the clause needs that graph itself. |
| A timestamp let an empty default graph replace a graph. | Any template passed for another source. | Its terms must come from another graph, and its subject or predicate must be a variable. |
| A 400 for an empty inbox and then a rewrite in place. | The rewrite's `DELETE` was a clear. | Undone: a graph that is refilled from its own triples was not cleared. |
| A 400 after a failed `LOAD` that replaced nothing. | Each graph that was read was paired with each that was written, and a later emptying was a replacement. | Undone: terms were followed by their variables, and the destination judged as it was when it was to be filled. |
| `DROP ALL; LOAD SILENT <missing> INTO GRAPH <new>` emptied the store. | Only the destination's own triples counted. | After a clear of all graphs, a failed `LOAD` may leave none of them gone. |

The first four have one cause: the trail knew which graphs an operation names, and not where its triples come from. `flows.rs` says that for the first two.

**Simpler rules,** each ruled out by reading the tables, without a trial:

| refuse if | it fails on |
| --- | --- |
| a graph loses all its triples, and any graph that was read is empty | a derived graph whose inbox is empty |
| a graph ends empty | a timestamp, or one part of a release |
| a graph was empty when its source was missed | a queue whose items were all done, and inserting a release before deleting the old one |

A misspelt graph and an empty inbox are the same state, so what happened cannot decide alone. The text must say that a whole graph was to be copied.

- **A wrong first version** took any triple from the graph itself for a rewrite, so that tombstones or kept notes hid a clear.
- **Tests.** `missing_sources.txt` has accidents and sound updates, beside the older tables of `emptied_by_accident.rs`. It is the independent statement of the rule.
- **Changed test.** The differential model no longer takes tidying for a source. It shares no code with the node, but has the same author, and knows only transfers as copies.
- **Cost.** After a failed `LOAD`, a list of graphs after a clear of all. `DROP ALL` with an optional `LOAD SILENT` gets a 400 if it retires a graph.

## What the independent test of this fix (92aa9c9f) found

| how it showed | cause | outcome |
| --- | --- | --- |
| New: a graph was moved to a dated archive, or kept a few triples, and was refilled from nothing. | That passed for a rewrite in place. | Undone. |
| New: after a failed `LOAD`, a sync that inserts first and deletes second emptied a graph. | The graph was intact when it was to be filled. | Undone. |
| New: a refill that needs a failed `LOAD` as a manifest, or for `COUNT(*)`, emptied a graph. | No term came from the staging graph. | Undone. |
| A graph of 300,000 triples was emptied where a small one was not. | A spooled delete counted as leaving triples. | A delete whose outcome cannot be seen counts as taking all, which can refuse a sound update. A first version also counted a small delete before a large copy, which `fixed/X21-large-staging-graph.py` caught. `fixed/X21-large-graph-passes-the-guard.py` shows it. |
| New: a 400 for a drain after the copy of one subject. | That passed for a timestamp. | Fixed. |
| New: a 400 for a switch by a literal, and for a rule that infers nothing. | `certain_rows` drops literals, and `needed_by` takes each graph of a merge for needed. | Open, and not tried: `X21-empty-sources-taken-for-missing.py`. These rules stay, since they prevent losses. |
| A failed `LOAD` is not followed through a variable for a graph or an `OPTIONAL`, nor a skipped `ADD` to a sync with more filters. | Selections are paired by the names in the text, and `trimmed_by` knows only plain patterns. | Open, and not tried: `X21-staging-through-variables.py`. |

Each rule that let a sound update through also let an accident through. So the two needless 400s are back, with `rewrite-after-an-empty-inbox.py` as the expected failure.
Eleven sound updates left `missing_sources.txt` for it, and that gained the thirteen accidents. [A later fix](X21-last-finds.md) closed some of what is open here.
