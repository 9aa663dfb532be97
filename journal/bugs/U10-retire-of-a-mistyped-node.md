# Retiring a node that never was said that its folder could be deleted

Status: fixed

Found by: a tester of recovery.

**How it showed.** `hexad cluster retire --endpoint URL 56`, for `5 6`, said at once "Retired; their folders can be deleted", while those two held the only replicas of a shard.

**Cause.** The order passes over nodes that are not members, so that it can be repeated.

**Fix.** A number that is no member's, is not retired, and is not in the node's file is refused. For one that only the file lists, as after a recovery, the command warns that it has handed nothing over.

**Test.** recover: `only_the_folders_of_nodes_that_have_handed_over_are_said_to_be_spare`.
