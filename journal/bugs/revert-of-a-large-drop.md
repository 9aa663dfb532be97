# The revert of a large `DROP` got a 422

- **Found by** the tester of the operator's tools.
- **Showed** as advice to split the revert, or to raise `spill_bytes_max`, which takes a restart.
- **Cause.** A revert had the disk limit of a large update.
- **Fix.** With its sorts it may take half of the node's free disk, if that is more. The rest is for the shards' files and other writes.
- **Test.** `a_revert_may_take_more_disk_than_an_update`.
- **Cost.** None. One node still sorts it all, so that node's disk bounds it.
