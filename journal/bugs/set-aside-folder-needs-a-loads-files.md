# A zone recovered without a load that it had acknowledged

Status: fixed

Found by: the independent test of the fix of [J17](J17-purge-keeps-recovery-from-mending.md). 0.2.0 has it too.

**How it showed.** A node had staged a load's files, but not synced their adoption, when its zone died. It came back alone, set its folder aside and took a copy. A recovery of that zone gave none of the load's 100,000 triples.

**Cause.** Staged files went once the store in service was past the load. The folder that was set aside still needed them.

**A first fix** kept all staged files while any shard of the node had two whole folders. The independent test of the log found it both too narrow and too wide.
A replica that had moved away has only one folder, and its zone again recovered none of the load. And the files of aborted loads stayed for as long as a neighbour was dead (P23).

**Fix.** A load's files stay if one of the shards that they are for has a folder that is left behind, unless the zone's base has reached the layout in which the load is seen to have ended. That is:

- a folder that is set aside, unless the store in service has every snapshot since the load was opened;
- that of a replica which has moved away or split, and has not synced its retirement;
- that of a store which has not applied the load. A simulation showed this one: a shard came back to its node between the layout that the sweep went by and the removal.

A node that has left the cluster hears of no base, and keeps none. Two existing tests of leftovers showed that.

**Tests.** `fixed/set-aside-folder-needs-a-loads-files.py`. replicas: `a_node_keeps_a_loads_files_for_the_folder_of_a_replica_that_has_moved_away` and `a_folder_that_is_set_aside_holds_no_files_of_a_later_load`, which both fail with the first fix.
The parent of a split falls under the same rule, but has no test: a split was refused while the node was silent.

**Cost.** The files of a load that was open when a replica was copied or retired may stay until the base has passed, even if it was aborted.
