# Each cluster has commit numbers of its own

## The problem

Every cluster counted from 1. A mirror that was pointed at another cluster, or at one that had been founded again under the old address, got a 200 and a patch between two snapshots that it had never had.
A cited `at=` gave other data, and `hexad revert 38` with the wrong `--endpoint` undid a stranger's commit. The manual only warned.

## Options

| way | verdict |
| --- | --- |
| A header or a parameter with the cluster's id | It protects only the clients that send it. |
| `Hexad-Commit: 38-9f3c` | Programs for 0.1.0 read it as a number, and compare it. |
| Count from the time in microseconds, as after a recovery | Two clusters that one script founds a second apart overlap after a million commits: three hours of the main job. |
| **Count from a random number of 15 digits** | Still a number that only rises. A double and a spreadsheet hold it exactly. It is below the time in microseconds, so recoveries and restores jump as before. |

With an hour of history at 100 commits a second, a foreign number is among the kept ones with a chance of 360,000 in 8 × 10^14, or one in two billion.
The price is that everybody has long numbers.

A new cluster takes the number from its id, so nothing more is stored or sent, and no answer ever has a small one. The founding's own record could not gain a field, since it travels without names.
An older cluster jumps at its upgrade to format 15. Its earlier commits keep their numbers, which papers and idempotency keys rely on.
A skipped number gets a 400 and not a 410, since here we know that it never was.

**A trap.** A node that has not yet heard of the upgrade would answer a later write with a small number, after another node has given out a large one. The leader's answer has the layout's version,
so in an older format a node waits for that layout before it names the commit. That costs nothing while the layout is current.

**Two things had relied on small numbers.** `hexad demo` compared one with a position in the log, and would have removed a folder that its user had written to; its test caught that.
A backup took a higher number for proof that its cluster goes on from the last backup's. Metrics and most of a recovery's messages now give numbers too.

## What remains

- Numbers that two clusters gave out in format 14 cannot be taken back. They are accepted for `history` after the upgrade, or while they have a tag.
- Two restores or recoveries go on from the clock, so their numbers meet if the earlier one makes a million commits for each second between them. A random part would let a later recovery fall below an earlier one that it knows nothing of.
- A tag's name is the user's own, and may be in two clusters. A copy of all folders is the same cluster.

**Tests.** `no_number_of_one_cluster_names_anything_in_another` in `tests/tests/history`, and the upgrades in `tests/tests/old_folders`.
