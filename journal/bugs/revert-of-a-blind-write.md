# A revert said that a write to a write-only graph had changed no triple

Status: fixed

Found by: [an attempt to break history](../runs/breaking-history-and-backups.md).

**Cause.** A revert sees only the graphs that its token may read, and spoke as if those were all.

**Fix.** A limited token is told that the commit changed nothing in the graphs that it may read. The words are the same whether or not a hidden graph changed.
Undoing the write would tell the token whether its triples had been there before.

**Test.** `a_revert_in_a_graph_that_cannot_be_read_says_so_and_tells_nothing_of_it` in `tests/tests/history/limited.rs`.
