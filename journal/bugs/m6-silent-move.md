# M6: `MOVE SILENT` without a source emptied its destination

Status: fixed

Found by: the review of bca937f that drew up the list of bugs.

**How it showed.** `MOVE SILENT :staging TO :live`, sent twice, left `:live` empty. So did `COPY SILENT` from a mistyped name.

**Cause.** A transfer is expanded into a check, a drop and an insert. `SILENT` left out the check and kept the drop. That is the specification's own rewriting, but `SILENT` is meant to hide a failure, not to carry out half of the operation.

**Fix.** The check always stays, and under `SILENT` its failure skips that transfer's steps. It sees the request's earlier operations, and counts as a read, so the log refuses the commit if the source has come or gone meanwhile.
The other option was to make the drop a `DELETE … WHERE` that depends on the source. That needs no skipping, but deletes the destination triple by triple, where a drop costs the same for any size.

**Why no test saw it.** The differential test and the simulation both send `MOVE SILENT`, but their models parse with spargebra, which makes the same rewriting. They now share `tests/failed_transfer.rs`. What they send is unchanged.

**A relative.** `CLEAR GRAPH :g ; ADD :typo TO :g` emptied `:g` without any `SILENT`. In a request with a `CLEAR` or `DROP`, an `ADD` now needs its source. Elsewhere it still does nothing, as documented.

**The default graph** always exists, so by the standard `MOVE DEFAULT TO :g`, sent twice without a key, empties `:g`. We first left that. Now an empty default graph counts as missing if the destination has over 1,000 triples,
the size from which an empty `PUT` is refused. That count is a read of the update, so the log checks it with the commit. Below it the standard's result stands. Test: `an_empty_default_graph_replaces_only_a_small_graph`, which fails on 6b40646.

**Test.** writes: `a_silent_copy_or_move_from_a_graph_that_does_not_exist_changes_nothing`.

**Attempts to break it.** `DROP SILENT GRAPH :g ; MOVE SILENT :typo TO :g` and its like still emptied `:g`, and the rule for `ADD` needlessly refused `ADD :inbox TO :g ; CLEAR GRAPH :inbox` with an empty inbox. [Both are fixed](emptied-by-accident.md).
