# a-1 and a-5: wrong advice about `peers.key`

**Found by** the tester of [S15's fix](S15-stranger-joins-a-cluster-with-tokens.md). An empty new node among old ones suggested `cluster init` (a-1). Where the file's folder is read-only, `cluster upgrade` said to copy a key that no node could make (a-5).

**Cause.** Old builds cannot prove that they belong, and an empty node that believed them would believe a stranger too. The systemd unit keeps `/etc` read-only.

**Fix.** Only the advice: the messages and the manual give the steps. Both cases still need the operator. A key in each node's own folder would not help, since machines must share it.

**Test.** None; the tester's scripts show the messages.
