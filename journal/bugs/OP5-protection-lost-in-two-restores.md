# Protected data became public in two restores (OP5)

**Found by** the independent test of the operator's tools.

**How it showed.** A backup of a cluster with tokens was restored into one on loopback without any, which then backed up. That backup went into a public cluster without `--allow-public`.
And the restore's advice, to add the tokens later with `--no-data`, then took the later backup, restored nothing and said nothing.

**Cause.** A backup said whether its cluster asked for tokens, and not whether its data had.

**Fix.** Before it loads such data into a cluster without tokens, a restore commits `Protect`, unless it has `--allow-public`. That sets a flag in the layout, which a recovery keeps. Backups of both kinds then say that a token is needed, until the operator opens the cluster to others.
The advice names its backup with `--at`, and `--no-data` warns if the backup that it takes has no tokens.

**Not chosen.** To carry the flag from a place's earlier backups misses a backup to another place. To count every cluster on loopback as protected would ask for the flag wherever public data is built on a laptop.

**Cost.** A kind of record and a field of format 18. A cluster without tokens in an earlier format takes such a restore only after its upgrade, or with `--allow-public`. One that 0.3.0 restored has no flag, and nothing in it says where its data came from.

**Test.** access: `data_that_needed_a_token_stays_protected_through_a_cluster_without_tokens`, which fails on 14e1b461.
