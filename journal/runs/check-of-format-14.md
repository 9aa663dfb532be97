# The promises, checked after format 14

An independent check of `c7846567`, by somebody who wrote none of the code. It added P124, P125, P152, P162 to P164 and P190 to [the list](../../crates/checker/PROMISES.md), and [reviewed the changed tests](../replaced-tests.md#tests-that-changed-between-6b40646-and-c7846567).

**No run lost an acknowledged write, gave a wrong answer, leaked a hidden graph or passed a memory budget.** P151 is broken [at a cold start](../bugs/load-at-a-cold-start.md), and P162 to P164 [are missed](#overload-and-faults-under-load).

The build is of the profile `quick`. But for the last section, many runs shared six cores of a machine with a load of 130 to 550, so none had `--timed`.

## The checker

All seeds are new, and each ran once, with `--writers 2 --readers 2 --rest-ms 120`. None found a violation.

| seed | nodes | `--faults` | `--also` | answers | writes acknowledged | peak of 256 MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 101001 | 15 | `dead-in-every-zone,throttle:leader,slow-dials:zone,stalled-loaders,stormy-split,stormy-move,storm` | `releases,cycles,graphs` | 20,039 | 17,348 | 61 |
| 101002 | 6 | `disasters` | `documents,cycles` | 16,029 | 13,415 | 53 |
| 101003 | 6 | `disks,changes,revoke:leader` | `cycles,releases,loads,tokens,copies`, `--load-triples 300000` | 31,470 | 26,961 | 87 |
| 101004 | 6 | `operations,takeovers` | `rivals,cycles` | 13,410 | 14,696 | 103 |
| 101005 | 9 | `outages,lose-member,throttle:zone,scarce-files,requests` | `cycles,timeouts,graphs` | 18,565 | 18,383 | 87 |
| 101006 | 18 | `dead-in-every-zone,kill:leader` | `loads,releases,cycles`, `--load-triples 200000` | 4,787 | 6,492 | 47 |
| 101007 | 6, on two cores | `crowd,scarce-files` | | 5,653 | 2,548 | 118 |

## Scripts

These are not in the project.

**The 118 scripts that first showed the known bugs all hold.** The dishonest loader's client needed no change: an honest load of stored terms commits through it, and E2, E5 and E12 are refused for their own reasons.

**E1 failed when we ran it again** to read its refusal: an honest load did not commit in its 15 s. That load took 0.7 s at a load of 150, and 2.6 to 15.5 s at 500. Beside 14 busy threads on one core it took 8.6 s,
and the nodes' threads of low priority were runnable in 77 of 90 samples; in none was everything idle. So we take it for the machine's load, as [the limits](../../docs/limits.md) have it.

| what | how | result |
| --- | --- | --- |
| hierarchies (P190) | Nine nodes; 63 changes by 15 kinds of update, request and load; 12 kills, pauses, cuts and splits, mostly of the leader. Walks both ways, by `GRAPH` and `FROM`, a fifth with a limited token. `explain` showed walks that asked no shard. | All 51,305 answers were the model's at their commit. |
| dead nodes in several zones (P117) | 15 nodes, 12 seeds. Three or four die at random times under writes, deletes and loads, voters too. Then pauses, restarts, returns or splits, a power cut, and each zone lost in turn. | All 36 recoveries needed no flag, and had exactly the acknowledged triples. Eight seeds had under 100 writes each, for want of cores; the others had 820 to 1,415, and 10 to 26 loads. |
| `retire --lost` (P121, P124) | 15 nodes, four seeds. Three or four stay dead. During the command a voter is killed, the power fails again, or a lost member returns. | It served after 2.2 to 3.4 s, with every write, and after another power cut too. Lists with a voter or a living node were refused. Two earlier runs **failed**, since the script misread the 503. |
| pieces | Six nodes, three seeds, pieces of 2 or 20 kB. 108 kills of a node, a zone or all, just after damage, a request to split, or nothing. | Every triple was right, also with each zone recovered alone. Shards split in only one seed. |
| limited tokens (P180, P181) | 1,880 queries, updates and commands, before and after hidden graphs were filled and read by others. With and without the union and the default graph. | Nothing differed in two seeds. Four earlier ones **failed** on one request, since the script compared the random blank nodes of the service description. |
| JWTs (P183) | 20 tokens with wrong or missing claims, keys and algorithms; then an expiry and a withdrawn key. | Each got a 401, a 403, or no more than its own graphs. |

## Overload, and faults under load

`scripts/overload` and `scripts/failover-time` on an otherwise idle machine of 32 cores, against `6b40646`, three times each in turn. There were 300 clients, and 10,000 triples/s were written.
**The runs are short:** 6 or 7 s for each step, and 9 s around a fault of 3 s. Several clusters ran at once, each on its own cores and all on one disk. Both builds were offered the rates that one search had found for the new one.
Six nodes had four cores, and 99 had sixteen. Figures are the three runs, or their range; the old build's are in brackets, and misses are bold.

| | six, main mix | six, varied | six, short | 99, varied |
| --- | --- | --- | --- | --- |
| triples; top rate | 4M; 1,200/s | 4M; 3,937/s | 4M; 7,875/s | 2M; 1,500/s |
| at three times it, % served (90) | 193–207 (200–209) | **42–82** (46–63) | **35–63** (21–30) | 96–111 (68–87) |
| answers' p99, s (2) | 0.8–1.1 (1.2–1.6) | 1.0–1.4 (7.1–7.5) | 1.0–1.4 (9.3–10.6) | **2.3–2.5** (3.5–5.4) |
| refusals' p99, ms (100) | 20–29 (41–78) | 44–58 (295–557) | **176–370** (2,516–3,383) | **132–135** (325–531) |
| back at half: failures | 0 (0) | 0 (0) | 0 (4,337–9,084) | 0 (0) |
| beside a flood: others' failures | 0, 0, 0 (318–433) | not reached | **2,081, 3,601**, 0 (15,602–20,040) | **207, 19, 65** (1,696–1,749) |
| beside huge queries: the same | **27, 779, 380** (16–573) | not reached | **1,365**, 0, **6,565** (1–11,573) | **1,278, 860, 1,029** (1,232, in one run) |

- The writes kept up everywhere, overload gave no failure but 429s, and the runs that got to their end had no wrong answer.
- With short queries the client's own lag was 127 to 299 ms at the 99th percentile, so that column blames the store for too much.
- Beside a flood, the main mix's two quickest classes **missed** their 100 ms in one run, with 208 and 200 ms.

| six nodes, varied mix, 70% of 2,812/s | failures (none may) | p99, ms (1,000) | slowest write, ms |
| --- | --- | --- | --- |
| leader killed | **7, 6**, 0 (371–659) | 199–282 (968–1,075) | 215–275 |
| leader frozen | **4, 3**, 0 (279–697) | 246–302 (910–1,064) | 333–**442** |
| its zone killed | **8**, 0, 0 (125–509) | 213–263 (849–967) | 279–344 |
| its zone frozen | **4**, 0, 0 (198–677) | 180–239 (867–1,053) | 292–331 |
| its zone slowed | **693**, 0, 0 (3–65) | 146–571 (285–499) | 209–538 |
| a node slowed | **329, 54**, 0 (3–358) | 262–512 (370–658) | 119–150 |

In the new build's first run the machine's own cores waited 40 s for their host, and in the others 3 and 2 s.

**With cores to spare (P122, P123): met.** Killing or freezing the leader or its zone stopped reads and writes for 0.21 to 0.29 s, where it was 0.57 to 0.75 s. Under a slowed leader a write's median was 5 to 9 ms, where it was 86 to 122.

We gave each run a fixed time. That cut off the first attempt at all faults, and in the second the faults on 99 nodes, a plain node's kill and freeze, and a slowed leader.

## Not checked

The checker's limits on time (P53, P54, P83), and so seeds 5005, 2003 and 1003; cuts under load; P35, P115, P118, P120, P150, P152, P170 and P171, beyond the project's own tests; the upgrade from format 13; the main job under the checker.
