# J16: a current copy that backs up first takes the place (open)

- **Found by** reading [the fix for older copies](J16-copy-with-higher-numbers.md).
- **Shows** if a copy of the folders has all of the latest backup, takes a write, and backs up before the original. A plain restore then gives the copy's data, and the original's backups exit with 1. No backup is lost: `--at` reaches each.
- **Why the copy's first backup cannot be refused.** Take two runs with the same steps. The folders are copied from A to B, B takes a write and backs up, and then A runs and tries to.
  In one, B is a trial and A the real cluster. In the other, the cluster has moved to B, and A's machines were switched on by mistake.
  Every file, address and message is the same, so any rule gives both runs the same outcome. The first needs B refused and the second A.
- **Not chosen.** Letting the cluster with the earlier addresses take the place back hides a moved cluster's real writes.
- **A fix left to try.** Once the original has been refused, the fork is known. Let that refusal make restores ask for `--at`, which ends the silent wrong restore.
  It costs availability, since a forgotten copy's nightly job can then stop plain restores. That is no reason to keep a wrong one.
- **Test.** `J16-current-copy-backs-up-first.py`, which is expected to fail.
