# S1: a restore brought back a token that the cluster had revoked

**Found by** the tester of access. A leaked token ran `DROP ALL`, and was revoked. After the restore it could do so again, and likewise after `restore --no-data`.

**Cause.** A revocation only removed the name, so the log could not tell that token from one that it never had.

**Fix.** From format 16 the layout lists the first 64 bits of each revoked hash, and the leader refuses to add such a token. A backup by files has the list too. A restore hands the cluster
that of the latest sound backup in the place, even with `--at`, so a new cluster learns of it as well. Loaders are not given the list.

**Test.** `a_restore_leaves_out_what_the_cluster_or_a_later_backup_knows_to_be_revoked`.

**Cost.** Nine bytes of layout for each revocation. Only the last 32,768 are kept, since the layout needs a bound and a revocation must never be refused. Those from before the upgrade left no trace to keep.
