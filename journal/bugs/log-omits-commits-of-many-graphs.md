# The list of commits left some out for limited tokens

Status: fixed

Found by: [an attempt to break history](../runs/breaking-history-and-backups.md).

**Cause.** A note has up to 1,024 graphs, and a flag for more. The flag was hidden from limited tokens, since it tells of other graphs. But their own may be among those that the note lacks, so commits were silently missing.
So were loads whose graphs were not listed in time, and writes to graphs with names of over 1 KiB.

**Fix.** Every token that may read any graph sees a commit whose note has the flag. A long name is known, so it counts only for those who may read it.

**The first version leaked.** It showed the time and author of a commit that may have written only hidden graphs, on the wrong ground that hiding the author would make `--user` omit commits.
Such a commit now has neither, unless the token made it itself, and passes every `--user`. What the token still learns is that this commit, whose number it could infer anyway, had more graphs than a note holds.
Comparing the snapshots would be exact, but notes outlast them, and it would scan a whole load. Notes without a limit would be unbounded in every voter's memory.

A `DROP ALL` was also counted as a leak, and is none: it names the token's graphs too, and is listed alike whether or not hidden graphs had triples. `the_list_tells_nothing_of_who_wrote_hidden_graphs_or_whether_they_had_triples` tests both.

**Test.** `a_commit_is_listed_even_if_the_readable_graph_is_one_too_many_or_has_a_long_name` in `tests/tests/history/limited.rs`.
