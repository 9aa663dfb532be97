# J16: a copy that had once been restored made the latest backup

- **Found by** the independent test of backups.
- **Showed** as a plain restore of old data with exit 0. A copy of the folders had been emptied and restored, and backed up after two more backups of the original.
- **Cause.** A backup with a number below the cluster's first was taken for one from before its restore, and not checked. But a restore's numbers also lie beyond those that the original gives out later.
- **Fix.** The check is left out only if the place has the note of a restore after its latest backup.
- **Test.** `fixed/J16-restored-copy-backs-up.py`.
- **Cost.** A cluster that is emptied and restored from elsewhere, or without the right to leave that note, needs a new place, as a newly founded one did already.

## After the original's restore

- **Found by** the independent test of that fix. The copy still took the place once the original had been restored too.
- **Cause.** The note named only the id, which both have.
- **Fix.** A second note names the restore's commit, and the cluster must have that. The first stays for older commands.
- **Test.** `fixed/J16-copy-backs-up-after-the-originals-restore.py`.
- **What is left.** A restore by an older command, or with an unknown outcome, names no commit. If it is the only one since the latest backup, the id decides as before. If it follows one that did, its cluster needs a new place.
- **Also left,** from the independent test of this fix: an old image that is restored with `--at` counts past that backup, not past the latest, so its own place can refuse it (`alone/J16-old-image-restored-with-at.py`). Taking the note's commit as proof enough should mend that, and was not tried.
