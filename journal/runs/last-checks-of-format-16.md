# The last checks of format 16

All ran on one machine with 32 cores, on real processes. Failed runs are included.

## Before the last fixes

| check | build | outcome |
| --- | --- | --- |
| The scripts of the bugs of 1e4bca27 | 6a3fc2d8 | 232 held, and T4 failed. All 115 controls held. O18 and J13's control were given the flags that their fixes have brought. |
| The recorded check, with an upgrade from 1e4bca27 under load | 6a3fc2d8 | Four runs held: 13,824 commits, 52,310 reads and 116 faults. An earlier run, on eb3c150e, had failed on a refusal in format 15. |
| The same clients and checker, run by a new independent test | 6a3fc2d8 | 14 runs held: 37,023 commits, 137,428 reads and 378 faults. A fifteenth stopped in the harness. Its own scripts broke P2, P3 and P401 for a lagging zone whose other copies are lost, and P23, P61, P62 and P171. [The list of bugs](../bugs/earlier-verdicts.md) has those. |
| The fully optimised build (J97) | cf61fcd8 | The 22 differential tests passed, and the checker's seed 1 with short faults. |
| `scripts/many-nodes`: 1,000 nodes with TLS, on 24 cores, with the folders in memory | cf61fcd8 | Two steps of 30 s at 4 queries a second, through one node. No request failed, the lead did not move, and 299 checked answers were right. |
| Promises that had no case | | P8, P295, P330, P486 and P487 held. P85, P170, P291 and P485 held in the parts that were tried. P296 has no case. |

## After the last fixes

These ran on dabc5c31, on overloaded cores. Only [one line of the log's writer](../bugs/most-voters-out-of-inodes.md) has changed since.

| check | outcome |
| --- | --- |
| The scripts of the bugs of 1e4bca27 | All 233 held, and all 115 controls, with the same two flags. |
| The recorded check, by a new independent test, with an upgrade from 1e4bca27 under load | One series, which held: 5,873 commits, 20,825 reads and 72 faults in four recorded runs, and five smaller checks. No run recorded a purge. |
| CI, beside those | The `COPY` of ten million triples passed its 60 s (J50). |
| The main job | [The median query is 17% slower than in 1e4bca27, and the median write 11%](../bugs/cost-of-the-fixes.md). |
