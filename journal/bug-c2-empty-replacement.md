# C2: a failed producer emptied a graph

Status: fixed

**How it showed.** `cat no-such-file.nt | hexad load --graph G --replace -` exited with 0 and left `G` empty.

**Cause.** An input without statements was taken for an empty release.

**Fix.** The loader counts each source's statements. With `--replace`, a file or stream that gives none fails the load, unless `--allow-empty` is given.
A stream that ends early between two statements cannot be told from a whole one; docs/loading.md says to write a release to a file first.

**Cost.** Emptying a graph this way needs the flag, which the test of releases now passes.

**Test.** `a_source_without_statements_replaces_nothing_unless_that_is_allowed` in tests/tests/cut_short.rs. The reproduction script exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** `<(false)`, `/dev/null`, a closed standard input and a failed `hexad query` as the producer were all refused.

**Independent check of the changed tests.** releases.rs only adds the flag, and expects the same empty graph.
