# The promises, checked after running ahead and own commit numbers

An independent check by somebody who wrote none of the code. It added P330 to P335 to [the list](../../crates/checker/PROMISES.md), and [reviewed the changed tests](../replaced-tests.md#tests-that-changed-after-9e4cc45a).
**No run lost an acknowledged write, gave a wrong answer, showed a hidden graph, left purged text or passed a budget.**

The last check is of `ba28e0cd` in the profile `quick`. Its runs shared 14 cores of a machine with a load of 100 to 360, and none had `--timed`.
One fix came after it, `1543097d`, which acts only as a node stops. It was read, and a test build of it had one run of the checker and one upgrade.

## What it found

- **The main job missed two classes' limits** on that machine ([below](#the-main-job)).
- **P67 is not kept to the letter.** Only 16 to 24 loads number terms at one shard, so others wait, and for a dead one until it times out. We found this by reading. It is now among the limits.
- `/log?before=`, with a number that was never given, named a latest commit of 19 digits. It is fixed in `9cfdd3da`.

[The fix for a damaged commit index](../bugs/damaged-hint-of-a-busy-log.md), `3bcf6ef3`, is sound. It writes only a value that was synced and committed, never lowers a sound file, and leaves the checker as it was. Seed 122007 is aimed at it, but we did not see whether it drew that file.

## The checker

| seed | build | nodes | `--faults` | `--also` | answers | writes acknowledged | peak of 256 MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 121001 | running ahead, before it landed | 6 | kills, pauses, cuts, `lossy`, `storm` | cycles, graphs | 3,274 | 2,771 | 34 |
| 121002 | 09234df6 to f41ac941 | 6 | `upgrade`, recoveries, a killed and a cut-off leader | tokens, copies, graphs, history, releases | 6,386 | 8,656 | 64 |
| 122001 | ba28e0cd | 9 | `outages,requests` | cycles, timeouts, graphs, history | 14,847 | 17,256 | 74 |
| 122002 | ba28e0cd | 6 | `disks,revoke:leader` | cycles, releases, loads, tokens, file-copies | 12,471 | 10,775 | 74 |
| 122003 | ba28e0cd | 6 | `disasters` | documents, cycles, history | 13,467 | 13,078 | 84 |
| 122004 | ba28e0cd | 6 | `operations,takeovers` | rivals, cycles | 15,284 | 17,388 | 140 |
| 122005 | ba28e0cd | 6 | `changes` | releases, graphs, history, file-copies | 8,086 | 9,125 | 128 |
| 122006 | 09234df6 to ba28e0cd | 6 | `upgrade`, a kill, a pause and a cut, under the main job at 20 queries a second | tokens, copies, graphs, history | 8,888 | 13,189 | 96 |
| 122007 | ba28e0cd | 6 | `short`, and three more of `corrupt-log:leader` | | 13,618 | 12,457 | 106 |
| 122008 | 1543097d | 6 | kills, a pause, `storm`, `cold-start`, `restart-in-outage` | graphs, history | 2,064 | 2,556 | 52 |

Each ran once, and none found a violation. All 118 scripts of the known bugs held on f41ac941 and on ba28e0cd.

## The main job

Six nodes of 2 GiB and the client shared 12 busy cores, with their files in memory. The graph had 10 million triples, and the seed was 2417. For five minutes it ran 200 queries and 50,000 written triples a second.
**All 62,110 answers were right, no request failed, and the writes kept up.** The nodes used 2.8 cores.

The p99 was 516 ms. **Compound stars (270 ms) and look-ups (226 ms) missed their limit of 100 ms.** By the minute the p99 was 1,136, 92, 125, 84 and 34 ms, while other work ended and the load fell from 340 to 210.
So we take the miss for the machine's, but this run cannot show that.

## Scripts

These are not in the project. They compare answers with a model, and several are those of [the check before](check-of-format-15.md#scripts). Seeds under 2000 ran on each change's own build, most before it landed. Seed 3145 ran on 1543097d, and the rest on ba28e0cd.

| what | how | seeds | result |
| --- | --- | --- | --- |
| running ahead (P330) | After 36 reads of a quiet store, a node or its zone is frozen or cut off. It misses a write, a prefix or a revocation, and is asked as it returns: queries, a `SERVICE`, `/store` and an update. | 800, 803, 2801 (TLS), 2802 | 156 rounds held. All 132 requests with a revoked token got a 401, and each `SERVICE` was called once. |
| upgrades (P89, P90, P94, P290, P331) | Nine nodes beside writers and faults. From 13 and 14, a zone at a time, forward, back and forward. Keys, tokens and backups from before and after, and tags where the format has them. | from bca937f: 2124, 2125; from 6b40646: 2131; from 09234df6: 1141, 2144 (TLS), 3145 | held |
| numbers (P305, P331) | Commands and endpoints that take or give one, across an upgrade and in restored clusters. Most of the output was read by eye. | 700, 2701 | held, but for the message above |
| purges (P260, P261) | One after another, beside kills, pauses, cuts, wipes, damage and growth. All files are then searched. | 1202, 1205 (TLS), 2242 (TLS), 2243 | 37 purges held. Two more were refused for files set aside, and one lost its connection and exited with 3. |
| limited tokens (P306, P307) | Random commits, 61 of them of over 1,000 graphs, and reverts by three tokens, through faults and purges. | 900, 2901 | 334 reverts and 112 lists were as the model said. Only 7 reverts undid the rest of a partly reverted commit. |
| unmerged runs and long answers (P332, P333) | 30 loads at once of 2.4 million triples. Counts, joins and long answers, also by a limited token and at tags, beside deletes and drops. Then a restore into another number of shards. | 600, 2601 | 292 answers were right. Only the first round of each had many runs (14 or 16), and the later ones 3 or 4. |
| hot predicates (P332) | Sparse joins through deletes, clears, replacements, a large in-degree, splits, purges and `at=`. | 1100, 1101, 2101 | 24,153 queries held. Nothing shows from outside whether adjacency lists served them. |
| many loaders (P334) | 64 with shared new terms gather at a frozen node. Four are killed, and then the leader. | 1300, 2301 | The other 60 committed, and each term had one id. We did not see whether the bound was reached. |
| merges amid loads | 72 loads, power cuts, and purges beside splits. | 2507 | held |
| relays (P291) | 51 nodes, with faults of leaders, relays and zones. | 2303, 2304 | In 2303 the machine was too busy for relays to start. In 2304 they worked before all 17 faults. None of 1,322,347 answers was stale. |
| tops, groups and filters (P293) | Random queries, against 09234df6. | 2007 | All 1,366 answers were equal. |
| overload | 3,000 queries a second on two and on four shared cores, from 300 clients and from one, with writes and faults. | 1000, 2001 (TLS) | 79 to 92% failed, and the commonest errors were all 429s. 3,137 sampled answers were right. The peak was 122 of 256 MiB, and light traffic was within all limits afterwards. **The writes' p99 was 6 to 24 s.** |

Four first runs **failed by mistakes in the scripts,** and were repeated with the same seeds. 1100 and 1101 were stopped when the model's answers outgrew its memory, and now leave out those of over 100,000 rows. 2144 and 2801 sent plain HTTP to a port with TLS.

## Not checked

A build of the profile `release`. The limits on time (P53, P54, P83, P122, P335), and the figures of overload (P160 to P164, P297). S3, JWTs and the workbench.
The checker itself speaks no TLS, so only the scripts marked above had it. Nothing ran on several machines, on more than 51 nodes, or on a load of over 10 million triples, and the checker's set `large` was not run.
No purge was of over 300,000 triples, and no restore of over 2 million.
