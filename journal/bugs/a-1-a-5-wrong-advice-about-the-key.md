# a-1 and a-5: `peers.key` stood in the way of an upgrade

**Found by** the tester of [S15's fix](S15-stranger-joins-a-cluster-with-tokens.md). An empty new node could not join old ones (a-1). Where the file's folder is read-only, no node had a key, and `cluster upgrade` was refused (a-5).

**Cause.** Old builds cannot prove that they belong, and an empty node that believed any one of them would believe a stranger too. The systemd unit keeps `/etc` read-only, and machines must share the key.

**First attempt.** Better advice in the messages. Both cases still needed the operator.

**Fix.** An empty node believes that the cluster is old if most of the other nodes in its file greet it as old builds. A key that cannot be made beside the file is made beside the node's folder.
`cluster upgrade` sends its node's key to the members that have another. Each asks that node back before it takes the key, so a stranger who only dials can plant none. The launcher does not put a replaced key back.

**Tests.** `an_empty_node_joins_peers_that_all_run_the_last_release`, `a_key_that_cannot_be_made_beside_the_file_is_kept_beside_the_folder`, and
`nodes_with_different_keys_work_together_and_get_one_key_by_the_upgrade`, which replaces the test that expected a refusal.

**Cost.** The key crosses the network once in clear, as all else does until then, and whoever holds a member's address at that moment gets it. A stranger who holds most nodes' addresses can mislead an empty node.
A new cluster on several machines still needs the key copied, and so does an empty node on a new machine once half of the others are upgraded.
