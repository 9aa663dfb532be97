# A busy voter never mended its damaged commit index

Status: fixed

Found by: the checker's `--seed 1 --faults short`, in CI. After `corrupt-log:leader`, eight changed bytes were still in `log/voter/committed` three minutes later. The same commit had passed before. No write was lost, and no answer was wrong.

**Cause.** That file is a second witness of where the log ended. It was written only when the log fell idle, and nothing else repaired it. [Gathering writes](../group-commit.md) had raised "idle" from 20 ms to 50, and steady writers need never leave such a gap.
So a voter could go without that witness for as long as it was busy. The checker draws the files that it damages from those that happen to exist, and most runs have some pause, which is why it seldom showed.

**Fix.** A busy voter writes the file too, every 20 s. It is one small file and a rename, without a sync. The value is one that was synced and committed, as before.

Removing a damaged file at the start would not have covered damage to a running voter. Going back to 20 ms would only have made the failure rarer.

`each_small_file_is_mended_although_the_log_never_falls_idle` fails without the fix. It damages each of the log's six small files under steady writes, on a running voter and on a stopped one. The other five needed no change. The checker is unchanged.
