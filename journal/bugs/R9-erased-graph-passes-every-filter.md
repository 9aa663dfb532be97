# After a purge, `log --graph` listed other graphs' commits

Status: fixed

Found by: a tester of history.

**How it showed.** `--graph G` listed commits that had never touched G.

**Cause.** An erased name counted as a graph that the note lacks, which passes every filter.

**Fix.** It still shows as `more_graphs`, but matches no filter, not even its former name.

**Test.** history: `a_commit_whose_graph_is_erased_stays_on_its_authors_list_and_passes_for_no_other_graph`.
