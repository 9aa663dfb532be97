# a-2: the launcher replaced a `peers.key` that was in use

**Found by** the tester of [S15's fix](S15-stranger-joins-a-cluster-with-tokens.md). `cluster up --config` restarted a node from a file that had another cluster's key beside it. The running nodes shut it out.

**Cause.** The key beside the file always replaced the folder's.

**Fix.** While one of its nodes runs, the folder keeps its key, and the launcher says so. A refusal would have left the node down.

**Test.** `a_restarted_node_keeps_the_key_of_those_that_run`.

**Cost.** To change the key a node at a time, one must copy it into the folder.
