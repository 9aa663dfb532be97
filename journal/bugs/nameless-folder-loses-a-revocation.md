# A recovery dropped a revocation that a nameless folder showed

Status: fixed

Found by: the tester of [the reading of such folders](recovery-ignores-a-nameless-folder.md).

**How it showed.** `hexad recover` named the removal of a token among its losses, and after `--roll-back` the token worked again.

**Cause.** Such a folder was read only for losses.

**Fix.** Its revocations are kept if it is of this history: it gives the survivors' last layout the same number. Any other might be a stranger's, which would revoke every token and bring its own first one.
A cluster that has never drawn a number must have the same access policy too.

**Test.** access: `a_recovery_keeps_the_revocations_of_a_nameless_folder_unless_it_is_a_strangers`.
