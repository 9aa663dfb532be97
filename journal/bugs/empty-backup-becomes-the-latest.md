# An empty cluster's backup became the latest

Status: fixed

**How it showed.** A scheduled `backup --files` that ran on a new cluster before its restore became the latest in the place. A plain restore then loaded 0 triples, and exited with 0.

**Fix.** A backup without quads gets no manifest if the place's latest has some, or cannot be read. The error says to restore, or to choose a new place.
Refusing at the restore instead would have let the scheduled backups go on reporting success.

**What remains.** A new cluster with a single triple is not refused. The earlier backups stay, and `--at` chooses one.

**Test.** `one_of_an_empty_cluster_does_not_take_the_place_of_one_with_data` in tests/tests/backup/files.rs.
