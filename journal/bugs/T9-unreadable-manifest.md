# T9: a restore passed over the latest manifest

- **Found by** the independent test of backups.
- **Showed** as a restore of the backup before, with exit 0, when `stat` of the latest manifest failed.
- **Cause.** A folder's listing left out every entry that it could not examine.
- **Fix.** Such an entry is listed, so reading it fails. To fail the listing would let any dead link block every restore, even with `--at`.
- **Test.** `a_manifest_that_cannot_be_examined_is_not_passed_over_for_an_older`. The fix costs nothing.
