# KN25: a keyed write applied twice in a restored cluster

Status: fixed, from format 18 on

Found by: an earlier test of backups. It had been declared to be outside the promises.

**How it showed.** A write's answer was lost, a backup was taken and restored, and the client sent the write again with its key. It applied a second time.

**Fix.** A backup of either kind asks the log for the keys of the commits up to its own, and puts them into its manifest. After the data's commit, the restore uses each up, by the record that already keeps refusals.
So the only new record is the question. A repeat gets the number of the commit that used its key up, whose snapshot has the write.

| choice | reason |
| --- | --- |
| After the data, not before | A restore that failed would have acknowledged writes that are not there. For the same reason `--no-data` restores none. |
| At first only for half an hour | The restore of last week's backup was not to swallow a new write under an old key. That rested on two clocks, and [was given up](LT5-final-refusals-and-restored-keys.md). |
| A log that cannot list them costs a warning | The quads matter more than the keys. |

**What is left.** A repeat that arrives between the data's commit and the end of the restore still applies. A cluster in format 17 lists no keys.

**Cost.** About 55 bytes of manifest and one small commit of the restore for each key of the last eleven minutes.

**Tests.** backup: `a_backup_of_either_kind_has_the_keys_of_just_its_own_writes`. It replaces `idempotency_keys_stay_with_the_cluster_that_was_backed_up`, which demanded the bug. log: `the_keys_of_one_log_are_used_up_in_another`.
