# Before the upgrade, a recovered node shut out all nodes with another key

- **Found by** the independent test of the operator's tools. It came with [the fix of S15](S15-stranger-joins-a-cluster-with-tokens.md).
- **Showed** with tokens and no certificates, in format 15, where each machine has its own `peers.key`. Two survivors never started. One survivor went on answering without a later write of the old nodes. After a cut, both epochs acknowledged writes for good.
- **Cause.** A recovered folder counted as one that does not know its cluster's format, and so demanded the proof. And the old nodes took a refusal for silence, beside which they go on serving.
- **Fix.** A folder that a recovery has written trusts its format. An old node stops if a later epoch refuses its key, as after `cluster upgrade` there.
- **Tests.** old_folders: `a_recovered_node_hears_of_later_writes_from_nodes_with_another_key` and `serving_nodes_stop_for_a_recovered_one_that_refuses_their_key`.
- **Cost, and what is left.** Once the recovered side is upgraded, it cannot hear nodes with another key, or any local user could stop it. So there the upgrade makes the recovery final, as a write does. The old nodes stop, and say that they may hold writes that it lacks. `upgraded-recovery-does-not-hear-old-nodes.py` is expected to fail.

Three fixes for that were weighed, by reading. None was built.

| way | why not |
| --- | --- |
| Hear a standing without the proof, until the first write | A stranger could then stop the cluster, against S15. Old nodes that run 0.2.0 can prove nothing, so for them there is no other way. |
| Refuse the upgrade until the first write | A zone that awaits a second one takes no write, and would stay open to strangers meanwhile. |
| Note each member's public key in format 15, and accept those for a standing only | It would be sound for old nodes that had run this version. It needs a second level of trust in the transport. |

A fourth was built: [the members share one key as soon as all run this version](../variants/share-the-key-before-the-upgrade.patch), without waiting for the upgrade. Admission is unchanged.
The script then held in 2 of 2 runs. It failed as before if the old nodes had run 0.2.0 until the recovery (one run), since they were never given the key. So the patch narrows the bug and does not end it.
It is not applied. It replaces the operator's `peers.key` without a command, and the tests of S15 and of nodes with different keys were not run on it.
