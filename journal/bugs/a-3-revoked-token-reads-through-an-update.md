# a-3: a revoked token read through an update

**Found by** the tester of [J39's fix](J39-expired-and-revoked-tokens-still-work.md). An update whose body came after the revocation ran its `WHERE` on newer data. Its error told whether that matched, and its `SERVICE` was sent the terms.

**Cause.** An update's warrant was checked only at its commit.

**Fix.** It is also checked for each snapshot that an update, a graph store write or a revert reads, against a layout as new as that snapshot, and before a `LOAD` fetches anything. A check at the end, as queries have, could refuse a write that has committed.

**Test.** `an_update_reads_nothing_that_was_written_after_its_token_was_revoked`.

**Cost.** None measured. A `WHERE` that began before the revocation runs on, over its older snapshot.
