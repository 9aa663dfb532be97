# T4: a refused restore left the backup's bands behind

- **Found by** the tester of backups.
- **Showed** as an empty cluster that took no other bands, after a damaged backup was refused.
- **Cause.** Bands can be set only while no load is open, and the files were checked within the restore's load.
- **Fix.** The files are checked first. The nodes stage them in a load that is then given up, and parts in N-Quads are compared with their checksums. `--on-client` sets the bands after its download, which checks them anyway.
- **Not chosen.** Checking all on the client would send the largest backups, which are those with bands, through one machine. Letting unused bands be replaced would still leave them to a load that does not want them.
  A step of the load that sets them after staging would read the backup once, but needs a new record.
- **Test.** bands: `a_restore_that_refuses_a_damaged_backup_sets_no_bands`, for all three ways.
- **Cost.** A backup with bands is read twice, except with `--on-client`, so its restore takes up to twice as long. That was not measured.
- **What is left.** A restore that is interrupted after the check, or finds that a client has written meanwhile, has set the bands of its sound backup. Its repeat needs just those.

## A regression: the repeat of a killed restore had no bands

- **Found by** the independent test of that fix. It exited with 0 and a warning.
- **Cause.** The killed command's load was open until it expired, and every refusal of bands was taken as final.
- **Fix.** The restore waits while a load or a dump is open, for up to an hour, and then fails with nothing loaded.
- **Test.** bands: `a_restore_waits_for_an_open_load_to_set_its_bands`.
