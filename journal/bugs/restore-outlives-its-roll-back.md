# A restore that a recovery dropped went on hiding commits from `hexad log`

Status: fixed

Found by: reading. It has been shown only in a unit test.

**Cause.** A recovery takes the newest timeline, whose `restored_at` says where the list of commits begins. Once the new history had reached that position, its earlier commits were no longer listed.

**Fix.** A recovery forgets a restore that it does not keep.

**Test.** model: `a_restore_that_is_rolled_back_hides_no_commit_from_the_list`.
