# The promises, checked after history, counts and search

An independent check of P200 to P240, by somebody who wrote none of the code. It also [reviewed the changed tests](../replaced-tests.md#tests-that-changed-after-c7846567).

**No run lost an acknowledged write, gave a wrong answer, leaked a hidden triple or graph name, or passed a memory budget.** P124 was broken, and [is fixed](#the-simulations-failure).
[Another check](breaking-history-and-backups.md) found a wrong patch after a restore, which this one had not tried, and what breaks P225.

All runs shared four cores of a machine with a load of 45 to 350, so none had `--timed`. The builds were `5fb74ee6` (A) and `fa87a6e4` (B), both optimised, and debug builds from just after the fix of P124 (C) and the fix of restores (D).
**So the later commits, which include changes to admission, had only the scripts marked C and D, and `1a2ff2a6` had none.**

## The checker

Each had `--writers 2 --readers 2 --rest-ms 150 --also graphs,history`, and six nodes unless it says otherwise. The main job had 2 million triples and 10 queries/s.

| seed | build | `--faults` | with | answers | writes acknowledged | peak of 256 MiB | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 102001 | A | `short,stormy-split,stormy-move` | the main job | 10,293 | 13,172 | 133 | **Failed** for want of evidence: we gave the main job 200 s, and only 10 of 13 faults began under it. Nothing else was violated. |
| 102002 | A | `disasters` | `releases` | 7,941 | 8,956 | 67 | **Failed.** The checker did not know the new index files, so it gave up in the middle of `recover-damaged-ordering`, and could not read everything back. `fa87a6e4` mended it. |
| 102002 | B | the same | the same | 13,195 | 14,454 | 83 | no violation |
| 102003 | B | `kill:leader,pause:zone,split,wipe:zone,hard-case,stormy-move,cut:leader` | the main job, bands, `cycles`, `logged_quads_max=1000` | 15,337 | 14,835 | 105 | no violation |
| 102004 | B | `short,stormy-split` | `rivals,copies`, `logged_quads_max=2` | 13,060 | 1,852 | 95 | no violation |
| 102005 | B | `lose-member,kill:leader,hard-case,lose-shard,stormy-split,pause:zone,wipe:zone,hogs` | `releases`, nine nodes | 4,408 | 5,591 | 120 | no violation |

In 102004 nearly every update went the way of a large one. That is no real workload, but it showed three things:

- A silent zone or a leader that was cut off stopped such writes for 12 s, and a split for 15 s. Ordinary ones stopped for 0.2 to 1.2 s in 102001.
- Only seven steps of the named graphs were counted as acknowledged. Most got a 429, since a node takes one large update at a time, or a 409. So that run says little of them.
- A 503 for a step before the commit can end in "the write may or may not have been committed". Those words are about the step, and the update has changed nothing.

## Against a model

The script is not in the project. Six nodes had 230,000 quads, in the default graph, two large graphs and 40 small ones. One writer made edits, `PUT`s, drops, copies, loads, releases, tags and reverts.
Every 5 to 10 s a node, a zone or all were killed, a node was paused or cut off, or a shard was split. On builds B to D, a killed node also had word files deleted, shortened or changed.

Readers asked 24 kinds of query: counts in all and by predicate, class and graph, also in the union; chains that end in a class, where `explain` showed `test here`; small graphs; searches; filters on text; and late pages.
Three in ten had `at=`, and 15% a limited token. A mirror followed `/changes`. Backups by files ran meanwhile, and one was restored onto three nodes and asked the same. Each answer was compared with the model at its `Hexad-Commit`.

| seed | build | variant | changes | answers, all right |
| --- | --- | --- | --- | --- |
| 2 | A | | 46 | 2,009 |
| 6 | A | bands, and updates of over 20 quads as loads | 57 | 5,013 |
| 3 | A | folders that bca937f wrote, and was killed on | 94 | 1,886 |
| 8 | A | the same, stopped in good order | 145 | 4,562 |
| 9 | B | mostly clears of small graphs | 179 | 6,382 |
| 10 | B | the same, with scrambled plans and updates as loads | 67 | 736 |
| 12 | B | `history` of 20 s; 312 further reads got a 410, and none with a tag | 119 | 5,966 |
| 18 | C | bands, and mostly clears | 234 | 8,002 |
| 15 | D | folders of bca937f, and then mostly clears | 196 | 5,430 |

The highest peak was 99 of 256 MiB. Seed 3 **failed** and ended early, since the script did not expect the 400 for a revert of a commit that had changed nothing.
Four more starts **failed** by the script's own faults: two misread a load's number, and two gave bca937f a setting or a revert that it does not have.

## Other scripts

| what | build | result |
| --- | --- | --- |
| the 118 scripts that first showed the known bugs | A | All hold, at the first attempt. |
| P232: two rivals each rewrite 120,000 triples again and again, with keys, on 128 MiB nodes, through nine kills | B | Each of 13 updates applied once, and all 276 answers had one whole version. The peak was 80 MiB. |
| P240: 60 changes of a prefix, some while a node was paused | B | All 120 queries had the new one. |
| P231: eight files of a backup, each changed or deleted | B | Each restore was refused, and changed nothing. Damage to the place's marker, which holds no data, is not noticed. |
| P225: the list, patches, `at=` and reverts with a limited token | B | No hidden name or triple. It does see who ran `DROP NAMED`, and when. |
| P221 after a restore of either kind, while a node is paused, or one or all are killed | D | In six restores old numbers were never served, none went back, and the data was whole. We did not record at which step each kill struck. |

## The simulation's failure

`a_cold_start_goes_on_without_lost_members…` failed on seed 0, and on seed 4 of another build. Two readers blamed the scenario, for destroying two copies while the third was marked. **The system was at fault.**
The debug log of seed 0 shows that the third was unmarked at the power cut, and that its zone's base was its own commit. The mark came from its restart. Its zone's voter had the entries, and [would not give them](../bugs/last-replica-refused-the-kept-log.md).

Nine real nodes showed the same on builds A and B: pause a shard's third holder, write, cut the power, destroy the other two, and `retire --lost`. `hexad recover` brought back every write without `--roll-back`. On build C the script holds.
Two earlier forms of the script did not set the case up.

## Not checked

Limits on time, and overload; S3; the upgrade from format 13; a write or a load that races with `hexad cluster bands` (P200); a restore into other bands (P201); the scores of a search; more than nine nodes.
