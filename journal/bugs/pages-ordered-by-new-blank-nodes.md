# Pages that are ordered by `BNODE(…)` miss rows (open)

- **Found by** the independent test of [the fix for remote blank nodes](pages-of-remote-blank-nodes.md).
- **Shows** as 61 to 67 of 100 rows on ten pages of one snapshot.
- **Cause,** inferred. The labels differ in each run, and are the sort key. `UUID()` was not tried.
- **No fix was tried.**
- **Test.** `pages-ordered-by-new-blank-nodes.py`, which is expected to fail.
