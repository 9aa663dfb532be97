# J16, T9: a copy's backup, a refused one or an older one became the latest

**Found by** the independent test of the fix for [J16](J16-another-clusters-backup.md), which had caused the first and the lock-out of the second. Each showed as a plain restore of 10 triples in place of 5,000, with exit 0.

| cause | fix | test |
| --- | --- | --- |
| A copy of the folders has the cluster's id, and nothing else was asked. | The cluster must also have got beyond the latest backup's commit. If a recovery has dropped that commit, it must have as many quads. | `an_old_copy_of_the_folders_does_not_make_the_latest_backup` |
| A rival wrote its manifest, and then withdrew it. Without the right to delete, or after a kill, it stayed and locked the owner out. | It also looks before it writes. If two clusters still share the last number, a restore asks for `--at`, and the earlier owner keeps the place. | `one_that_is_refused_and_may_not_delete_is_not_the_latest_and_locks_nobody_out` |
| The number was chosen before the snapshot. | One cluster's backups in a row rank by their commits. | `the_newest_snapshot_is_the_latest_even_if_its_backup_began_first` |

- **Not chosen.** Claiming a number by a conditional write: some stores ignore the condition, and a dead claimant blocks the place. Knowing a copy by its addresses: a cluster that moves changes them all too.
- **Cost.** One more listing. A cluster that was rolled back on purpose needs a new place.
- **What remained.** [A copy whose commit numbers had passed the latest backup's](J16-copy-with-higher-numbers.md).
