# J29: a revert deleted what a later commit had inserted again

**Found by** the tester of history and backups, and documented as a choice at the time. Two writers inserted the same triple. The revert of the first exited with 0, and the second's acknowledged triple was gone.
Likewise, the revert of a delete brought back a triple that a later commit had deleted again.

**Cause.** The shards keep an entry for every write, even one without effect. But the comparison of snapshots looked only for later entries of the opposite kind, since a hub's entries move by being inserted again.

**Fix.** Any later entry of the quad is a conflict. From format 16 a hub's move writes only the object's side, and the comparison reads the subject's.
To pass over inserts while a hub spreads would have needed no format, but would have missed a client's insert in that time.

**Tests.** `a_revert_does_not_undo_a_later_write_that_changed_nothing`, and `a_hub_that_has_spread_is_no_later_write` for what must go on working.

**Cost.** A hub that spread before `hexad cluster upgrade` looks like a write, so the revert of a commit from before that gets a 409. So does the revert of a load that was run twice.
