# The promises, checked after format 15 and the purge

An independent check by somebody who wrote none of the code. It added P290 to P297 to [the list](../../crates/checker/PROMISES.md), and [reviewed the changed tests](../replaced-tests.md#tests-that-changed-after-09234df6).
The builds are of the profile `quick`. Until the last check, the runs shared four cores of a machine with a load of 60 to 210. None had `--timed`.

## What it found

**A purge beside a split lost live terms, and gave wrong answers** (seed 111005; fixed in `1096c3e0`). The purge had emptied the nodes' logs, so only the clients' record was left.
Every id that an error named was in the upper buckets of one shard, old and new ids alike, and only one zone failed at the end. So it was no wrong list of unused terms, which would have struck all replicas, but one store's merge.
Our first guess, the power cut, came seven seconds too late. [The cause](../purge.md#what-went-wrong-on-the-way) was then found by reading, and a test of the store lost 966 of 1,000 terms.
Over 60 purges beside other faults had shown nothing.

**An optimised build refused every write in format 13,** and the upgrade too ([fixed](../bugs/optimised-build-refuses-format-13.md) in `67ca1f84`). The same upgrade had passed on a build that was half an hour older.

**The checker undid its own damage** (seed 111005 again). Just after a split, a half and its whole share files by hard links. `damage-every-replica` inverted the same bytes through both names, and then waited for sound bytes to be replaced.
The disks were not kept, so this rests on the code and on the logs of the three replicas. It now strikes each file once.

`hexad purge` also exited with 1 where it may have begun. It now exits with 3.

## The checker, before the last check

"Purges" means that a further client ran `hexad purge` and `hexad backup --files` in a loop. At most two purges ended in a run, since they wait for open loads and absent nodes, and are refused after a recovery.

| seed | build | faults | verdict |
| --- | --- | --- | --- |
| 111001 | 6b40646 to 55d996c8 | | **Did not start:** the old build lacks the setting `piece_bytes_min`. Later runs leave it out. |
| 111002 | 09234df6 (14) to 55d996c8 | `upgrade`, and a killed, frozen and cut-off leader or zone, under the main job, with tokens, backups and history | no violation |
| 111003 | 6b40646 (13) to 55d996c8 | the same, without history | no violation |
| 111004 | the purge, before its fix | `disks`, and purges | no violation |
| 111005 | the same | splits, moves, storms, recoveries and damage, and purges | **1,724 wrong answers** |
| 111005 | 1096c3e0 | the same | **Failed** on repairs, by the checker's own bug. No wrong answer. |
| 111006 | 1096c3e0 | splits and storms, and purges | no violation |

All 118 scripts of the known bugs held on the first build with the purge.

## Scripts

These are not in the project. In most, four clients change their own graphs by every kind of update, by loads and by reverts. Their terms come from one small pool, so they keep dying and returning in all four columns.
Each answer, also of a past snapshot, and each restored backup is compared with a model.

| what | how | result |
| --- | --- | --- |
| upgrades (P89, P90, P94, P290) | Nine nodes, a zone at a time, forward, back and forward, with pauses and cuts. Tags, tokens, keys, bands and backups from before, during and after. | 14 held. 13 **failed**, as above. From bca937f, writes stopped for 1.6 s, the outage included. Two first runs **failed** by a mistake in the script. |
| purges (P260, P261) | One after another, on 6 to 15 nodes, beside kills, pauses, cuts, wipes, damage and growth. All files are then searched, as bytes and as decoded terms. | Eight seeds with 105 purges held. |
| what keeps ids | Hubs, hierarchies, counts, search, limited tokens and tags, through purges, a restore, a repair and a recovery. | It held. A first run **failed** on a prefix that the script had not declared. A limited token's list of commits did not change. |
| absent nodes (P263) | Away or cut off during a purge, or back on a disk from before it. | Five cases held. |
| merges amid loads | 72 loads, 24 at once; then three power cuts, and four purges beside splits. | Before the fix **a split never ended**: its dictionary was marked as being merged, and nothing was. We take that for the same race, through a panic whose log the purge had emptied. Afterwards five seeds held. |
| relays (P291) | 51 nodes at about 3,700 reads a second. 24 kills, pauses and cuts of leaders, relays and zones. The counts of messages showed relays at work before each. | None of 423,112 answers was stale. |
| tops, groups and filters (P293) | Random queries on 746,000 uneven triples with updates, against 09234df6. One shard, 12, and 20 with bands. | All 3,845 answers were equal. |
| the main job beside others | 30 queries a second beside backups, copies of the whole graph, purges and faults. | 3,718 answers were right, and no query failed. A `COPY` of the graph that was being written committed only once the writers had stopped. |

## The shorter manual

Each sentence of the users' pages and the changelog at 09234df6 was matched with today's, and those without a close match were read. No promise or upgrade step was lost, and the words of the numbered promises are as they were.
Some exact rules are now only in the crates' guides. The limits that went were those of bugs that have been worked on since.

## The last check

This is of `67ca1f84`, after the last fix to the product. All runs shared 16 cores, at a load of about 190, and each ran once. **None lost an acknowledged write, gave a wrong answer, left purged text or passed a budget.** Two did not reach their ends.

| seed | nodes | `--faults` | answers | writes acknowledged | peak of 256 MiB | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 112001 | 9 | `outages,requests` | 15,059 | 17,399 | 72 | no violation |
| 112002 | 6 | `disks,revoke:leader` | 13,547 | 12,212 | 79 | no violation |
| 112003 | 6 | `disasters` | 14,065 | 13,886 | 56 | no violation |
| 112004 | 6 | `operations,takeovers` | 14,995 | 18,036 | 101 | no violation |
| 112005 | 6 | `changes` | 8,185 | 9,762 | 121 | no violation |
| 112006 | 6 | as 111003, from format 13 | 12,574 | 12,458 | 92 | no violation |
| 112007 | 6 | as 111002, from format 14 | 12,191 | 11,823 | 94 | no violation |
| 112008 | 30 | `large`, under the main job | 12,547 | 13,489 | 57 | **Failed for want of evidence** |
| 111005 | 6 | as before, with the mended checker | 14,271 | 16,183 | 70 | no violation, but no purge ended within its command's minute |

**In 112008 only 5 of the 16 faults began** within the main job's 330 s, since `stormy-move` took 165 s and `disk-storm` 86. We did not trace why they took so long. Its answers and its three exports were right.

All 118 scripts of the known bugs hold. So do the upgrades from 12 (twice), 13 and 14, 22 purges beside faults, the absent nodes, the merges amid loads, 1,298 random queries, and the varied mix beside others.
The relays gave 125,849 answers and no stale one, but were at work before only 6 of the 17 faults.
**The script on what keeps ids stopped two thirds of the way:** just after nodes had joined, its purge was refused for a shard's folder that was set aside. The manual says that this happens, and the script did not try again.

## Not checked

A build of the profile `release`, which is optimised differently. The limits on time (P53, P54, P83, P122), overload (P160 to P164, P297), TLS and S3. P294 to P296 only by the project's own tests, and by reading. No purge of over a million triples or so was seen to end.
