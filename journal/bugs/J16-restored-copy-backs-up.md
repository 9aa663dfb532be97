# J16: a copy that had once been restored made the latest backup

- **Found by** the independent test of backups.
- **Showed** as a plain restore of old data with exit 0. A copy of the folders had been emptied and restored, and backed up after two more backups of the original.
- **Cause.** A backup with a number below the cluster's first was taken for one from before its restore, and not checked. But a restore's numbers also lie beyond those that the original gives out later.
- **Fix.** The check is left out only if the place has the note of a restore after its latest backup.
- **Test.** `fixed/J16-restored-copy-backs-up.py`.
- **Cost.** A cluster that is emptied and restored from elsewhere, or without the right to leave that note, needs a new place, as a newly founded one did already.
