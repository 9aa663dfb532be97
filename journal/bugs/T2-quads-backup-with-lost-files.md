# T2: a backup in N-Quads succeeded without its manifest

- **Found by** the independent test of the fix for [T2](T2-backup-with-lost-chunks.md).
- **Showed** as exit 0 and a restore that said "not a whole backup", when the share was unmounted just before the last write.
- **Cause.** The claim was checked before each write, and nothing after it.
- **Fix.** The place is listed before the manifest is written and after, and must have every file.
- **Test.** `a_backup_whose_file_went_elsewhere_fails_and_can_be_taken_up`.
- **Cost.** Two listings.
