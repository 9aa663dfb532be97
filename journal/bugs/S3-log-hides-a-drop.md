# `hexad log` hid the drop of a token's graph

Status: fixed

Found by: a tester of access.

**How it showed.** A commit dropped 1,160 graphs, and was missing from the lists of 7 of 60 tokens.

**Cause.** A note holds 1,024 graphs. The rest were found by the stamps of entries, which a clear does not leave.

**Fix.** The shards add that commit's clears. A clear of `NAMED` or `ALL` could be cut off too, and is now always noted. Lists that are stored already stay as they are. It costs a pass over a shard's clears for each page.

**Test.** history: `a_commit_of_many_graphs_is_listed_for_those_whose_graph_it_has_dropped`.
