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
so a node waits for that layout before it names the commit. That costs nothing while the layout is current.

**Two things had relied on small numbers.** `hexad demo` compared one with a position in the log, and would have removed a folder that its user had written to; its test caught that.
A backup took a higher number for proof that its cluster goes on from the last backup's. Metrics and most of a recovery's messages now give numbers too.

## Each leader has numbers of its own

That left every way in which one cluster gets two histories: old disks, copies of the folders, and a recovery that is repeated ([U6](bugs/U6-one-number-two-snapshots.md)). No node can know of the other history.

| way | verdict |
| --- | --- |
| Mark what `--undo` has touched | A disk's snapshot has no mark. |
| Jump to the clock at a cold start | Two copies that start a second apart meet after a million commits, and a clock may be put back with the disks. |
| Jump at random at a cold start | An old disk may hold a deposed leader's last entries. A cold start commits them, under numbers that an ordinary election gave to others. |
| **Jump at random at each election** | Two logs part only where a term begins, so nothing has to be detected. |

A leader's first entry has the number, and it confirms no snapshot before that entry is readable. The jump begins at Raft's empty entry, and takes in those of leaders that got no further.
It skips up to a 65,536th of the numbers that are left below 2^53, which is 1.1 to 1.4 × 10^11 at first. So a lost history's number names one of K kept snapshots with a chance of K in 10^11: one in 300,000 with an hour at 100 commits a second.
The odds get worse by a factor of e for each 131,000 elections. Numbers stay exact in a double for a million elections, and keep to 15 digits for 1,600 to 14,000.

The first leader after a recovery draws from its own clock on, unless that is behind. It once took the clock alone, [which kept two recoveries in order but not apart](bugs/J23-copies-share-numbers.md).

It costs one more commit in each election, a small change of the layout that each node fetches before it answers, and about 30 bytes of the layout for each election, for good. None of that was timed.

## What remains

- Numbers that two clusters gave out in format 14, or two histories in format 15, cannot be taken back. They are accepted for `history` after the upgrade, or while they have a tag.
- A history may count below another that it knows nothing of, as may the second of two restores of one backup. The clock alone kept those in order, but not apart. A restored or recovered cluster answers such a number with a 410.
- In format 15, two recoveries meet if the earlier one makes a million commits for each second between their starts.
- A tag's name is the user's own, and may be in two clusters.
- Machines that are cloned with their memory go on in the same term, and so with the same numbers.

**Tests.** `no_number_of_one_cluster_names_anything_in_another` in `tests/tests/history`, and the upgrades in `tests/tests/old_folders`.
