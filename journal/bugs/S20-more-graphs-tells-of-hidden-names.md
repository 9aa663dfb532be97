# `more_graphs` told a limited token which names hidden graphs use

**Found by** the tester of [S3's fix](S3-log-hides-a-drop.md), which had caused it. A token dropped a graph and wrote 1,024 others in one commit. Its log said `more_graphs` only if a hidden graph had used the dropped name.

**Cause.** The note was full before the clear's turn. The rest of the list comes from the shards, which get no clear of a name without an id.

**Fix.** Clears are noted first. If they alone overflow the note, the shards get them all. One function decides that for the entry and for the admission of clears,
whose 422 no longer says how many of the names had an id.

**Test.** access: `a_commit_of_many_graphs_does_not_tell_whether_a_hidden_graph_has_used_a_dropped_name`.

**Cost.** An update that drops over 1,024 graphs takes room for each, even if it never existed.
