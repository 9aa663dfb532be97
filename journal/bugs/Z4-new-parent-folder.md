# Z4: a failed backup left the parent folders that it had made

- **Found by** the independent tests of [the earlier fix](Z4-folder-that-nodes-cannot-use.md).
- **Showed** as "Permission denied" for the nodes' user, after root's backup to `new/nightly` had failed.
- **Cause.** Only the last folder was removed.
- **Fix.** All that the command made are removed, if they are empty.
- **Test.** A second place in `Z4-backup-folder-that-nodes-cannot-use.py`.
- **Cost.** None.
