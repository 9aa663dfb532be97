# OR1, OR2: an undoing revived a token, and a recovery overlooked nodes that wait

Status: fixed

Found by: the independent test of the operator's tools.

**OR1.** A token was revoked in a recovered cluster while its survivor was down. The recovery was undone on each of three machines, and the token worked again. The command had written `withdrawn.json` only into the
folders that had joined since, and then moved those aside. It now also writes `undone-rights.json` beside the cluster's file, with or without `--config`. Every node of that cluster that starts with the file honours and commits it.
It is never removed, since nothing says which folder is the last to come back. To commit it again changes nothing.

On such a machine the command still cannot name the tags and prefixes that go, since it has no layout from before.

**OR2.** `hexad recover` took nodes that were waiting for a witness for stopped ones, since their `/ready` had no epoch. It now has `waits_in`.

A machine whose certificate is refused, or which answers late, is still listed among those that do not answer. To refuse the recovery for it would leave no way on if another server has taken its address.

**Tests.** access: `undoing_a_recovery_keeps_a_revocation_that_only_folders_which_joined_since_know`. recover: `a_recovery_is_refused_beside_nodes_that_wait_to_start`.
