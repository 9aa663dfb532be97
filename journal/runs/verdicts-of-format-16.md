# The verdict on each promise, in format 16

Of the 286 promises of 1e4bca27, three independent tests of 056c5d77 broke 21, and saw 131 hold. A developer then ran 113 more on de77e613. 21 were not checked then; [the last checks](last-checks-of-format-16.md) cover nine of those.
Numbers below P401 are those of [the checker's list](../../crates/checker/PROMISES.md). The others come from a review of that commit's documents.

"Held" means only that these runs did not break it. [The known issues](../../README.md#known-issues) were not sought again, and break several that held here, such as P16, P30, P31, P53, P63, P91, P99 and P150.

## Broken on 056c5d77

[The list of bugs](../bugs/earlier-verdicts.md) says which have been fixed since.

| found by the test of | promises | how |
| --- | --- | --- |
| the operator's tools | P15, P68, P90, P117, P401, P456 | With tokens, no certificates and format 15, [a recovered node shuts out those with another key](../bugs/recovery-with-different-keys.md). Three finds. |
| the operator's tools | P72, P230 | A restore into an emptied cluster fails by itself. No backup was wrong. |
| the operator's tools | P64, P81 | `cluster retire`, `copies` and `split` exit with 1 although their order stands. |
| clients | P215, P410 | A search misses katakana inside a compound. |
| clients | P27, P28 | `REGEX` and `IN` on `LANG(…)` miss `en-GB`. |
| the core | P20, P232 | A keyed write that takes over eleven minutes never commits. |
| the core | P20, P405 | The repeat of a committed write gets a 400 if its body breaks off. |
| the core | P28, P41 | A keyed update with its `timeout` in a form gets a 504 for its 400. |
| the core | P468 | The revert of a number that is no write says "Committed". |
| the core | P20, P224, P405, P468, P510 | Only before `cluster upgrade`, in known ways: J29, and format 15's refusals. |

## Held on 056c5d77

Each is listed once, with its strongest check. The machine was overloaded, so the test of the core judged no limit on time, nor whether a 429 or a 503 was needed. Its largest runs had 9 nodes, 50 shards, or 2.7 million triples.

| in the test of | by | promises |
| --- | --- | --- |
| the core | Its 16 recorded runs, with 19,849 commits, 58,972 reads and 272 faults, and its scripts. | P1 to P4, P14, P16 to P19, P21 to P26, P29, P36, P38, P44, P56, P59, P69, P71, P75, P76, P84, P91, P102, P180, P190, P210, P211, P220 to P223, P225, P240, P261, P262, P292, P306, P332, P333, P402, P404, P406, P407, P427, P433, P451, P467, P478, P493, P495, P509 |
| clients | Random or repeated runs, some under faults. | P30 to P32, P293, P411 |
| the operator's tools | Recorded load beside two or three tools and faults. Failed requests were not judged for P63, P65 and P66. | P5, P7, P61 to P63, P65, P66, P70, P201, P331 |
| clients | One or a few cases. P96 for a double click only. | P34, P43, P86, P93, P95, P96, P103 to P105, P181, P182, P412, P414 to P416, P420, P430 to P432, P466, P472, P479, P481, P482, P490, P491, P498, P501, P512 to P514 |
| the operator's tools | One or two cases. P290 from format 15, P294 for an empty cluster, P449 on one machine, P507 for `--at`. | P73, P74, P94, P97, P152, P231, P290, P294, P446, P448 to P450, P452, P455, P458, P459, P461, P463, P469, P477, P507 |
| the core | Hardly stressed. P39 only for no 500. P260 by a search of raw bytes, which misses compressed text. | P39, P45, P46, P48, P60, P260, P263, P334 |

Of the 136 seeds of the operator's tools, 113 held. Seven showed finds above, seven were faults of the harness, five lacked a `peers.key` as the manual warns, and four are the first lead below.

## Held on de77e613

These are weaker: most have one case, which need not cover every clause.

| by | promises |
| --- | --- |
| New cases, on one to twelve nodes. P200 and P484 only for a cluster in use, P171 only for a zone with room, and P183 without the age of keys. | P6, P9, P10, P12, P33, P37, P40, P42, P49 to P51, P67, P79, P83, P87, P89, P100, P118, P120, P123, P150, P151, P161, P171, P183, P200, P305, P413, P417 to P419, P422 to P425, P428, P429, P434 to P441, P445, P447, P453, P454, P457, P460, P462, P464, P470, P471, P473 to P476, P483, P484, P488, P489, P492, P494, P496, P497, P499, P500, P502, P504, P508, P511, P515 |
| One fault each, on nine nodes with three clients. The slowest write and read together took 0.27 s, or 1.04 s for P55. | P53 to P55, P122, P335 |
| The scripts of 82 earlier bugs, which all held. The code was fixed against these, so they are no independent check. | P11, P47, P52, P57, P77, P78, P80, P82, P88, P92, P98, P99, P101, P106 to P110, P115, P116, P121, P124, P125, P307, P403, P421, P426, P442 to P444, P465, P480, P503, P505 |

Six new cases failed at first, and were changed. Two expected the wrong status for a refusal (P474, P499), one lacked a token (P89), and one allowed too few files to start (P161).
One held a file open in the script that ran the load, which the loader's guide allows (P422). One wanted the recovery's own mark in `undone-recovery` (P454).

## Not checked

- **Given up:** P13, P58.
- **They need many machines:** P35, P408, P409.
- **They need cores that nothing else uses:** P160, P162 to P164, P297, P506.
- **No case was written:** P8, P85, P170, P291, P295, P296, P330, P485 to P487.

## Leads

- In four seeds a write, mostly a large one, kept timing out for 60 s while the machine's disk stalled. Two direct tries did not repeat it.
- A purge of 200,000 triples took over two minutes beside two steady loaders.
- A `CONSTRUCT` with an `OPTIONAL` path takes 1 s, and times out with `LIMIT 1`. That repeats, also on 1e4bca27, but has not been reduced.
- By reading, a restore carries no idempotency keys, so a write that is repeated after a quick move by backup applies twice.

## Known issues without a test

Twelve new cases in `tests/known_bugs` each failed three times on two busy cores, beside two others, and held without their trigger.
[J28's remainder](../bugs/J28-recovery-loses-a-list-of-graphs.md) could not be reproduced any more. A large update did not stall beside one frozen node that was a whole zone.
No case was tried for the other issues that still have none. Most depend on overload, on hundreds of nodes or on a race of a second, so that a small test would fail only now and then.
