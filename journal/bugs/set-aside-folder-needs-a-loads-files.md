# A zone recovered without a load that it had acknowledged

Status: fixed

Found by: the independent test of the fix of [J17](J17-purge-keeps-recovery-from-mending.md). 0.2.0 has it too.

**How it showed.** A node had staged a load's files, but not synced their adoption, when its zone died. It came back alone, set its folder aside and took a copy. A recovery of that zone gave none of the load's 100,000 triples.

**Cause.** Staged files went once the store in service was past the load. The folder that was set aside still needed them.

**Fix.** They stay while any shard of the node has two whole folders, unless the zone's base has reached the layout in which the load is seen to have ended.

**Test.** `fixed/set-aside-folder-needs-a-loads-files.py`.

**Cost.** The files of later loads stay as long, and take room. The folder of a shard that has since been split or moved away does not hold them. That case was not tried.
