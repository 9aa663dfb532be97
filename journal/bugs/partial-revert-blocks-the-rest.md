# A limited token's revert blocked that of the rest of the commit

Status: fixed

Found by: [an attempt to break history](../runs/breaking-history-and-backups.md).

**Cause.** A limited token that reverts a `DROP ALL` gets only its own graphs back. That is a later change of some of the commit's triples, so an administrator's revert got a 409.

**Fix.** From format 15 on, the notes say which commits are reverts, and of what. A revert passes over the triples that an earlier revert of the same commit has put back, unless they have changed again. They count as read, as the others do.

| other way | why not |
| --- | --- |
| Pass over all triples that are already as they were | A revert would go over anybody's later change, which P224 rules out. |
| Refuse the partial revert | It would tell the token of hidden graphs. |
| A revert that takes a list of graphs | The administrator would have to work out and name all the others. |

**Test.** `the_rest_of_a_commit_can_be_reverted_for_as_long_as_the_reverted_parts_stay_so` in `tests/tests/history/limited.rs`.
