# A recovery did not examine a folder that had lost its identity

Status: fixed

Found by: a tester of recovery, by reading.

**How it showed.** Two nodes were on old copies, and the third had lost both identity files. `hexad recover --give-up-absent` dropped a write that the third folder showed, without `--roll-back`.

**Cause.** A folder without an identity counted as unused or as unreadable, and the latter mattered only within an absent majority.

**Fix.** It is read as if it were of the survivors' epoch. It can show a loss, but stands in for no voter and gives no data.

**Errors of that reading were swallowed,** as a review noted. With a damaged `superseded.json` too, the write went without `--roll-back` again.
A folder that cannot be read at all now needs that flag, unless every voter's sound log is at hand.

**Test.** recover: `a_folder_that_has_lost_its_identity_is_examined_for_later_writes`.
