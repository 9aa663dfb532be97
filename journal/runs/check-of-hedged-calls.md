# The promises, checked after hedged calls and derived structures

Somebody who wrote none of the path of queries or writes checked quick builds of 175d85a1 and 805b3297. The machine's load average was 40 to 600 on 32 cores, so no time was judged.
No run lost an acknowledged write or gave a wrong answer. The commits after 805b3297 had [runs of their own](#the-last-commits).

## The recorded runs

The method is that of [the last check](check-of-the-closed-rules.md), on nine nodes with tokens and purges. It does not test syncs, since a kill keeps the page cache. So it says little about the fewer syncs of a write. Nine nodes use no carriers, and no client sent `infer`.

| build | seed | run | commits | reads | faults | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 175d85a1 | 71001 | TLS, short pauses throughout, scrambled plans with doubled calls, lost and old disks, a split, growth and a retirement | 2,261 | 7,183 | 20 | Held. |
| 805b3297 | 71002 | a rolling upgrade from 7c73128f, with cuts, pauses and kills between its steps | 3,574 | 8,642 | 31 | Held. |
| 805b3297 | 71003 | recoveries | 566 | 3,613 | 1 | **Failed.** The harness left out `--give-up-absent`, as in the last check, and the refused recovery's files blocked the last purge. Three reverts' 409s failed its old rule, which counts only changes with an effect. They were not looked at one by one. |
| 805b3297 | 71003 | the same with that flag; four recoveries | 2,039 | 9,579 | 8 | Held. A 409 was accepted if the commit that it blames names one of the triples, as the manual says. That no revert commits after such an idle commit was not checked. |

## Derived structures beside deletes

175d85a1 and 7c73128f got the same writes to about a million triples: deletes of the rows at the top and of ranges, their return, new first rows, loads, a dropped graph and purges.
Fourteen top-k, counting and listing queries ran again and again, in one graph or all, and some at past snapshots.

| cluster | queries | of the past | walks of ordered lists | repeated calls | answers that differed |
| --- | --- | --- | --- | --- | --- |
| one node | 2,436 | 408 | 997 | 0 | 0 |
| three nodes, four shards, scrambled | 1,008 | 120 | 592 | 30,335 | 0 |

## By reading

No way to a loss or a wrong answer was found in the fewer syncs, the commits that are noted ahead, the query that runs beside its token's check, the rules for repeating a call, when a derived structure holds, the slots for IRIs, carriers, or copies that go on.

- A follower now answers an append before it has noted the entry as synced. If it then stops, and that last entry is damaged, it takes it for a torn write. No client has been told, but replicas may have applied it. If the leader stays away too, that should show as a fork. It was not tried.
- A copy that was cut short keeps its files until the replica's next try. A purge names that folder and waits, so no erased text is missed. Whether the folder goes if the replica is given up first was not checked.

## Tests that were changed

- `the_entry_node_learns_which_member_is_frozen` is a little looser, as [its entry](../replaced-tests.md) says: it looks one timeout later.
- The two tests of streams, that of a crowded hedge, and that of a second attempt's fault keep their assertions. Nobody has planted a bug to show that the streams' new query, which has a `DISTINCT`, still lets two attempts overlap.
- The store's `check_classes` had become weaker without an entry: it probed only ids that still had a triple, and `histories.rs` ignored how many bitmaps it was given. 986b88ea makes it probe deleted members.

## The last commits

Another reader who wrote none of the code ran the recorded check on a quick build of 986b88ea, with tokens, TLS and purges. The harness harmed the leader more often, and had the stricter rule on reverts.
Only the undoing of [the rule for a few waiting queries](../syncs-in-sequence.md#an-election) came after that build.

| seed | run | commits | reads | faults; of the leader | verdict |
| --- | --- | --- | --- | --- | --- |
| 86101 | mixed faults on nine nodes, two splits, growth and a retirement | 5,391 | 18,405 | 47; 29 | Held. |
| 86102 | a rolling upgrade from 7c73128f, with one zone taken back and on again | 5,144 | 18,505 | 32; 17 | Held. The harness kept the old command line, so its loads, dumps and backups after the upgrade were refused. |
| 86103 | another roll, with growth in its middle | 3,352 | 10,735 | 10 | **Failed,** since `cluster upgrade` was refused. The harness had added two nodes with the old binary to zones that had rolled, so that refusal is the documented one. All answers and commits were right. |
| 86103 | the same, with a harness that demands that refusal and then restarts those nodes | 4,913 | 17,405 | 30; 17 | Held. |

These runs have no syncs, full disks, recoveries, `infer` or carriers, and nobody has reviewed the changes to the harness. Its self-test was stopped after 14 of 18 planted faults. It missed one, a lost triple, in its sample of reads, and caught it in the whole record.
