# A limited token's revert blocks that of the rest of the commit

Status: open

Found by: [an attempt to break history](../runs/breaking-history-and-backups.md).

**Cause.** A limited token that reverts a `DROP ALL` gets only its own graphs back. That is a later change of some of the commit's triples, so an administrator's revert gets a 409. Reverting the revert is one more such change.

**Why it stays.** Nothing records that a commit is a revert. Passing over triples that are already as they were would let a revert go over anybody's later change, which P224 rules out.
Refusing the partial revert would tell the token of hidden graphs. A revert that takes a list of graphs would end it.

**The way round** is in [the known issues](../../docs/limits.md#known-issues). `the_changes_bring_back_what_a_limited_revert_has_left_out` in `tests/tests/history/limited.rs` tests it.
