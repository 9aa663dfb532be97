# The list of commits left some out for limited tokens

Status: fixed

Found by: [an attempt to break history](../runs/breaking-history-and-backups.md).

**Cause.** A note has up to 1,024 graphs, and a flag for more. The flag was hidden from limited tokens, since it tells of other graphs. But their own may be among those that the note lacks, so commits were silently missing.
So were loads whose graphs were not listed in time, and writes to graphs with names of over 1 KiB.

**Fix.** Every token that may read any graph sees a commit whose note has the flag. A long name is known, so it counts only for those who may read it.

**The price.** Such a token learns the number, time and author of a commit that may have written only hidden graphs. It learns the same of a `DROP ALL`, whose note does not say which graphs had triples. The manual says both.
Comparing the snapshots would be exact, but notes outlast them. Hiding the author would make `--user` omit commits. Notes without a limit would be unbounded in every voter's memory.

**Test.** `a_commit_is_listed_even_if_the_readable_graph_is_one_too_many_or_has_a_long_name` in `tests/tests/history/limited.rs`.
