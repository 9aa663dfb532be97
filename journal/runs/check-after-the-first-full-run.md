# The promises, checked after the run at full size

An independent check of `780f4d12`, by somebody who wrote none of it. **No run lost an acknowledged write or gave a wrong answer.** One failed for want of evidence.
Each was `hexad-checker run --writers 2 --readers 2 --rest-ms 100`, on six nodes and eight cores unless it says otherwise. The first three ran side by side. None had `--timed` or the main job.

| seed | `--faults` | `--also` | answers | writes acknowledged | peak of 256 MiB | result |
| --- | --- | --- | --- | --- | --- | --- |
| 150801 | `short,wipe:zone,stormy-split` | `graphs,history` | 5,873 | 9,016 | 132 | no violation |
| 150802 | `lose-member,wipe:node,kill:leader,lose-shard,cold-start:leader,hard-case`, nine nodes | `history,rivals,releases` | 2,960 | 3,747 | 47 | no violation |
| 150803 | `last-copy:zone,damage-every-log,damage-every-replica,wipe:leader,pause:zone,stormy-move` | `history,cycles` | 4,179 | 5,462 | 63 | no violation |
| 150804 | `crowd,hogs,wipe:zone,kill:leader` | `history,copies` | 44,977 | 5,133 | 131 | **Failed** for want of evidence: neither the crowd nor the flood was refused. Nothing else was violated. |
| 150804 | the same, on two cores | the same | 10,000 | 4,806 | 129 | no violation; both were refused |

`crowd` needs "few enough cores to overload", and we had given it eight. The last row is one further run, on the two cores of [the earlier check](check-of-format-14.md). Nobody else has reviewed that change of setup.
The script for P124, in which the last replica is behind the log's trim, holds at the first attempt.

| change | verdict, from reading unless it says otherwise |
| --- | --- |
| `2332caa5`, hang-ups | Sound. The signals are now blocked before the thread of `give_way_once_busy` starts. |
| `cf3ba1be`, identities | Sound. It tries at most 4,096 mixtures of up to 12 bytes, only after the other repairs fail, and each must pass the checksum. |
| `1a2ff2a6`, floods | Sound. It changes only who gets a 429, and a flood on many connections still does (last row). Queries that still wait for the commit log do not count as overlapping. No run had a flood that waits for each answer. |
| `ce3c2f77`, lenders | Sound. It only reorders them, and living and near ones still come first. It adds no test. |
| `770e2fcd`, empty backups | Sound, and tried: the backup is refused, and the earlier one restores. A cluster that was emptied on purpose is refused too, as documented. |
| `24eb4774`, prefixes | Sound, and tried: a deletion is restored from both kinds of backup, and the prefixes in both kinds from `5fb74ee6` still read. |
| `workbench.cjs` since `6b40646` | **As strict for the table, but one guard has lost its test.** Each link's `href` and `style` are still compared exactly. The check against `javascript:` links has moved to "Open on the web" in `browse.js`, where it is right, but no test looks at that link. |

## The timed seeds

The three lines of `crates/checker/old-seeds.sh` for [I1](../bugs/i1-fault-on-busy-cores.md), unchanged, once each, on the same commit built with LTO. Each had eight cores of its own, but they ran side by side on one disk,
and at first beside the runs above. **All three failed.** None lost a write, gave a wrong answer or passed 127 of 256 MiB.

| seed | stops of over 2 s | the main job's reads: answered, 429 |
| --- | --- | --- |
| 1003 | one: reads for 2.19 s, under `no-calls-in:zone` | 20,721, 6,939 |
| 2003 | one: writes for 3.22 s, under `no-calls-in:zone` | 12,806, 1,899 |
| 5005 | fourteen. Of the eight that are listed, the longest stopped reads for 3.23 s, under `mute:node` | 18,157, 8,293 |

In 5005 one read of a lost shard also got a 429, where a 503 must name the shard. So many refusals at 50 to 80 queries a second, and [those of the main mix](main-mix-with-writes.md), point at admission. That was not traced.
