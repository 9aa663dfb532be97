# J16: of three overlapping backups by two versions, the second was restored

- **Found by** the independent test of [the fix for two backups](J16-slow-backup-outranks-a-later-one.md).
- **Shows** in format 15. Backups A, B and C all overlap, and begin and end in that order. The command of 0.2.0 makes C. All exit with 0, and a restore gives B, without C's last write.
- **Cause.** They get the numbers 1, 2 and 1. 0.2.0 takes its number at its start. B takes it at its end, and shares only that of a later snapshot.
- **Fix.** A backup shares the last number if only its own history has taken that since it began, and nothing has been restored since.
- **Cost.** None.
- **Test.** `fixed/J16-three-backups-by-two-versions.py`.
