# The list of commits left some out for limited tokens

Status: fixed

Found by: [an attempt to break history](../runs/breaking-history-and-backups.md).

**Cause.** A note has up to 1,024 graphs, and a flag for more. The flag was hidden from limited tokens, since it tells of other graphs. But their own may be among those that the note lacks, so commits were silently missing.
So were loads whose graphs were not listed in time, and writes to graphs with names of over 1 KiB.

**Two fixes that leaked.** The first showed every token each commit whose note has the flag. The second hid its time and author, and so still told that somebody had written over 1,024 graphs.

**Fix** (`history/many_graphs.rs`). Above the floor, the shards find a commit's graphs from the stamps of their entries. Before the floor passes such a commit, by age or by a purge, the result is stored as terms, as the notes are.
A limited token's list is then made from its own graphs alone. A long name is known, so it counts only for those who may read it.

| other way | why not |
| --- | --- |
| Compare the snapshots when asked | Notes outlast snapshots, so a load of one graph for each donor would leave the list after an hour. |
| Notes without a limit | They would be unbounded in every voter's memory, and a load's commit would wait for a scan of its files. |
| Show every hidden commit as a blank line | It tells when others write. |

It costs one scan in the background of the runs that have the commit, and 12 bytes for each graph. A run is left as soon as all graphs in its summary are found. Each listing by a limited token reads the names of all the commit's graphs.
A commit that the floor passed in format 14, or in a recovery, has no list. It is shown only if its note names a readable graph.

A `DROP ALL` was also counted as a leak, and is none: it names the token's graphs too, and is listed alike whether or not hidden graphs had triples. `the_list_tells_nothing_of_who_wrote_hidden_graphs_or_whether_they_had_triples` tests both.

**Tests.** `commits_of_many_graphs_are_listed_as_if_they_had_only_the_readable_ones_even_beyond_the_history` and `a_commit_is_listed_even_if_the_readable_graph_is_one_too_many_or_has_a_long_name` in `tests/tests/history/limited.rs`.
