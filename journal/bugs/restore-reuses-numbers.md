# A restore used commit numbers again

Status: fixed

**How it showed.** A mirror at `after=38` got a 200 with a wrong patch, once the restored cluster had passed commit 38. `at=38` gave other data.

**Cause.** Every new cluster counts from 1, and only a recovery made the numbers jump.

**Fix.** Just before its commit, a restore has the log make a recovery's jump, but from the first commit on. A restore that fails its checks never gets that far, and the log refuses one that has lost a race.

| way | verdict |
| --- | --- |
| Jump only from the restore on | The new cluster's first commits would still share numbers with the old one's. |
| Also raise the floor | It would discard the past of a cluster that was emptied for the restore. |
| **Number all commits anew** | Every earlier number gets a 410. The cluster's own past stays, by its tags and by the numbers in `hexad log`. |

**What remains.** A mirror that has taken one of the new cluster's snapshots from before the restore gets a 410 after it, and starts again. Unrelated clusters [got numbers of their own later](../commit-numbers.md).
A node that has not yet heard of the jump may answer a write with the old number, which then gets a 410. A cluster in format 13 has no history, and does not jump.

**Test.** `no_kind_of_restore_gives_a_number_of_the_old_cluster_to_another_snapshot` in tests/tests/backup/files.rs.
