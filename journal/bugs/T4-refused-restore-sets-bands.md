# T4: a refused restore leaves the backup's bands behind (open)

- **Found by** the tester of backups.
- **Shows** as an empty cluster that takes no other bands, after a damaged backup was refused. Any backup still restores there exactly.
- **Cause.** Bands can be set only while no load is open, and the files are checked within the restore's load.
- **No fix was tried.** There are three ways. Staging once as a check reads every backup with bands twice. Letting unused bands be replaced gives up the rule that they are set once.
  A step of the load that sets them after staging is best, but needs a new record, and does not help a restore that numbers terms on the client.
- **Test.** `T4-refused-restore-sets-bands.py`, which is expected to fail.
