# C2: a failed producer emptied a graph

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** `cat no-such-file.nt | hexad load --graph G --replace -` exited with 0 and left `G` empty.

**Cause.** An input without statements was taken for an empty release.

**Fix.** The loader counts each source's statements. With `--replace`, a file or stream that gives none fails the load, unless `--allow-empty` is given.
A stream that ends early between two statements cannot be told from a whole one; docs/using/loading.md says to write a release to a file first.

**Cost.** Emptying a graph this way needs the flag, which the test of releases now passes.

**Test.** `a_source_without_statements_replaces_nothing_unless_that_is_allowed` in tests/tests/cut_short.rs. The reproduction script exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** `<(false)`, `/dev/null`, a closed standard input and a failed `hexad query` as the producer were all refused.

**Independent check of the changed tests.** releases.rs only adds the flag, and expects the same empty graph.

A tester of the clients found that `false | gzip | curl -T - …/store?graph=G` still emptied `G`, with a 204: the check for a missing body came before the body was decompressed. A compressed document that is empty now gets a 400
if it would replace triples, by `PUT` or by `LOAD` after `CLEAR` (load_operation: `a_compressed_document_that_is_empty_replaces_nothing`, which fails without that). A `PUT` of a compressed file costs one more look at the graph.
The same tester suspected that a plain empty file would do as much after `CLEAR`. It did, and now gets a 400 too (`an_empty_file_replaces_nothing`, which fails without that).
