# K1: a late request of a failed backup destroyed the next one

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** An upload to S3 was held up, its backup failed, and a second backup to the same place exited with 0. The upload then arrived and replaced a part.

**Cause.** Every backup uses the same names, overwrote files, and deleted them when it failed.

**Fix.** A backup that has begun any upload and fails keeps its claim, so the place is not used again. In case somebody empties and reuses it all the same, parts and manifests are
created only if they are absent and are never deleted, and a restore passes over a part that a manifest with a checksum does not list.

**Cost.** A backup that fails leaves its files, which the operator deletes.

**Test.** `a_backup_that_has_lost_its_claim_neither_writes_nor_deletes` in crates/load/src/export/backup/location.rs, and the end of
`a_backup_is_loaded_only_as_one_whole_stream` in tests/tests/cut_short.rs. The reproduction script exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** By reading: nothing but a backup's own claim is ever deleted, and a second backup to a used folder was refused. A backup made by 3cbfda1
restored into three nodes, and dumped the same quads.

On a store that ignores or refuses `If-None-Match`, a late upload still replaced a part or the manifest of the next backup, once the operator had emptied the prefix and used it again. A backup now tries to create its claim a second time. Unless the
store refuses that as it should, the names of all the backup's files include the claim's random id, and a restore takes the one manifest whose parts are all there. If there are two such, it asks for one to be removed
(`late_uploads_to_an_emptied_prefix_spoil_no_backup_although_the_store_ignores_conditions` in `backup`, which fails without that). That costs one request, and earlier versions cannot restore a backup with such names. Other stores keep the old names.

On such a store, a backup restored from the bucket and from a copy in a folder, and a second backup to its prefix was refused. So were restores of two whole backups in one prefix, and of one's manifest with the other's part. `hexad load` refused the folder of one with three parts, and each part.
