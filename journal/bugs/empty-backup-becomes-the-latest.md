# An empty cluster's backup became the latest

Status: fixed

**How it showed.** A scheduled `backup --files` that ran on a new cluster before its restore became the latest in the place. A plain restore then loaded 0 triples, and exited with 0.

**Fix.** A backup without quads gets no manifest if the place's latest has some, or cannot be read. The error says to restore, or to choose a new place.
Refusing at the restore instead would have let the scheduled backups go on reporting success.

A new cluster with a single triple passed that rule. So a backup is also refused if it has fewer quads than the latest and its [commit numbers](../commit-numbers.md) show that its cluster does not go on from that one.

That missed a cluster which had been through a restore or a recovery, so [clusters' ids](J16-another-clusters-backup.md) have replaced the numbers.

**Test.** `one_of_an_empty_cluster_does_not_take_the_place_of_one_with_data` and `a_new_cluster_that_is_used_before_its_restore_spoils_neither_the_place_nor_a_mirror` in tests/tests/backup/files.rs.
