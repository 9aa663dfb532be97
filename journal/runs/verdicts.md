# The list of promises

These 86 promises were listed at `3cbfda1`, from the requirements ("brief": 1 to 5 are [the five promises](../../docs/promises.md)), the interface, the README and the pages of `docs/`.
Their words are never edited to fit a build. † marks the two that have been given up on purpose: the cluster then waits, and loses nothing.

The verdicts are those of [the independent check](checker.md) **on [`ddd9dbb`](#the-check-on-ddd9dbb)**, unless a row names another commit. Every node was a process of its own, on one machine.
A promise that a known issue breaks counts as broken, even if every run passed. ‡ marks evidence that is not the independent check's, but comes from those who worked on the bug.

| verdict | promises | it means |
| --- | --- | --- |
| held | 53 | It was tried, and no violation was found. "Since" names a fix that it needed. |
| held in part | 17 | The same, but something that the row names was left out. |
| held on an earlier commit | 2 | It has not been tried since the commit that the row names. |
| fixed, not checked again | 1 | It was broken, and the fix has a test, but the case that showed it has not been repeated by the independent check. |
| **broken** | 10 | P6, P15, P16, P24, P34, P37, P53, P60, P61 and P62. A bug that breaks it is open, in the case that the row names. See [the known issues](../../docs/limits.md). |
| not checked | 1 | P35. |
| given up | 2 | † |

**The latest checks did find lost writes and wrong answers,** mostly through testers who aimed at particular cases. [The list of those finds](#what-was-found-since-1b3696b) names their fixes, and what is left.
So "held" is evidence, not proof. `3cbfda1` passed too, until the checker learnt [the faults that show its bugs](#the-newer-checks-on-3cbfda1).

A name in `code` is a fault or a client of the checker, and [the runs](#the-runs) have their seeds. **A name in *italics* is a one-off script that is not in the project,** so that evidence cannot be repeated from here.
Those such as *K4* are the scripts that first showed the known bugs. The machine was busy throughout, so no run on this page had `--timed`. [The earlier evidence](#earlier-evidence-for-each-promise) for each promise is at the end.

## Durability

| # | promise | source | on `3cbfda1` | latest verdict | by what |
| --- | --- | --- | --- | --- | --- |
| P1 | A write is acknowledged only once it is durable in two zones. | brief 1 | broken: B5, B6, B12 | fixed, not checked again | `wipe`, `hard-case`, `recover`, `recover-alone`, `stormy-power-cut`; *replay*. *emptied* and *moved* held. The fix of find 1 came after this check. [Finds 1, 4](#what-was-found-since-1b3696b). |
| P2 | A bulk load that exits with 0 is durable in two zones too. | brief 1; INTERFACE | broken: B7 | held | `recover-missed-load`, `releases`; *replay*, *B7*. |
| P3 | An acknowledged write is not lost while one copy survives, whichever disks come back empty or old. | brief 1, faults | broken: A1, A2, A6, A8, A11, B2, B3 | held since `ddd9dbb` | `wipe`, `roll-back`, `hard-case`, `cold-start`, `last-copy`, `stand-ins`; *replay*, *B3*, *A10b*, *lost logs*. Not if [every member that answers is old](../bugs/b3-old-disks-of-former-voters.md). [Finds 2, 3, 26](#what-was-found-since-1b3696b). |
| P4 | Kills, power cuts and failed syncs, on any number of nodes, lose no acknowledged write. | brief 1; promises | held | held | `kill`, `fail-sync`, `storm`; *replay*. File systems that drop what was not synced were last tried on `ba931b4`, by *tangle*. |
| P5 | A replica that moves or retires is given up only after two zones have synced its data. | promises; operations | broken: B8 | held | `retire`, `retire-power-cut`, `stay-dead`; *B8*. |
| P6 | If every copy of an acknowledged write is damaged, the log stops with an error and does not go on without it. | brief 4; promises | broken: A10 | **broken** by cuts that leave no trace | ‡ A write that is [cut off every log and note that had it](../bugs/cuts-that-leave-no-trace.md), exactly between two records, is gone without an error if no replica has synced it. It held in `damage-every-log`, *A10* and *A10b*. [Finds 2, 3, 5, 6, 27, 28](#what-was-found-since-1b3696b). |
| P7 | A process that has been replaced never counts again, and stops with an error. | promises; operations | broken: A7 | held | `replace`; *A7*. |
| P8 | If a replaced process restarts behind a cut and takes its place back, no write is lost. | operations | unchecked | held | *twins*, with three replacements. |
| P9 | A node deletes nothing because it could not read it, and leaves a file of an unknown format as it is. | operations | held | held | `unreadable`, `foreign`. |
| P10 | A node that is given a folder which is not its own stops, and changes nothing in it. | operations | broken: C15 | held | `fork`, `foreign`, `namesake`; *C15*. |
| P11 | Different clusters, epochs and histories never mix, and a folder with a write that the cluster lacks is kept. | promises; operations | broken: A8, B1, B4 | held | `stranger`, `namesake`, `recover-damaged`, `fork`, `drill`. [Finds 7, 29](#what-was-found-since-1b3696b). |
| P12 | A cluster is founded once, and an empty folder only ever joins. | INTERFACE; promises | held | held | `found-again`. |
| P13 | † `hexad cluster resume` loses nothing if the disks are sound, can be repeated if it is interrupted, and lets the absent nodes rejoin. | operations | broken: A3, A4, A5, A11 | given up | The command has been removed. `restart-without-zone` and `lose-half` show that the cluster waits, and loses nothing. |

## Snapshots and transactions

| # | promise | source | on `3cbfda1` | latest verdict | by what |
| --- | --- | --- | --- | --- | --- |
| P14 | Every query reads one committed snapshot, the one that `Hexad-Commit` names. | brief 2; INTERFACE | broken: B4 | held | Every answer of the checker and of *replay*. |
| P15 | That snapshot has every write that was acknowledged before the query started. | brief 2 | broken: A1, A2, A5, A6, A7, A11, B2, B3, L3 | **broken** by a recovery behind a cut | ‡ A zone that is recovered while the others still run [answers without their later writes](../bugs/recovered-voter-that-is-not-told.md) until it hears of them. The cases under P3 and P6 break it too. It held in every answer of the checker and of *replay*. [Finds 2, 3, 7, 19](#what-was-found-since-1b3696b). |
| P16 | Snapshots never go backwards, on any node, and no commit number is given twice. | INTERFACE | broken: A2, A5, A6, B3 | **broken** in the cases of P6 and P15 | ‡ A cluster that lacks the latest commits, and cannot know it, goes back to an earlier snapshot. It held in every answer of the checker and of *replay*. [Find 26](#what-was-found-since-1b3696b). |
| P17 | Updates are strictly serializable. | INTERFACE; promises | broken: C12, K4 | held since `6139ca9` | Every run of the checker; `race-refusals`; *replay*, *statuses*, *created*, *K4*. [Find 12](#what-was-found-since-1b3696b). |
| P18 | A request is one commit, so after a 504 or a broken connection it has applied wholly or not at all. | INTERFACE; promises | held | held since `89d64ad` | Every write of the checker and of *replay*. One click in a browser, while its node is killed. [Find 11](#what-was-found-since-1b3696b). |
| P19 | After a 4xx or a 503, nothing has changed. | INTERFACE; promises | broken: C11, L1 | held | Every write of the checker and of *replay*; *L1*. Not after `recover --roll-back` [with a damaged note](../bugs/l1-refused-write-returns.md). |
| P20 | A write that is sent again with its key, to any node within ten minutes, applies once and gets the first commit's number. | INTERFACE; protocols | broken: C8, C9, C11 | held | Every write of the checker and of *replay*; *C8*, *C9*, *C11*. A write that has not been committed can [get a 504 in a pipeline that stays full](../bugs/pipeline-that-fills-its-socket.md), and is then not applied. [Find 30](#what-was-found-since-1b3696b). |
| P21 | A key belongs to its token, and refuses any other request with a 422. | INTERFACE; protocols | held | held | `rivals`. |
| P22 | Of the writes to `/store` with one `If-Match` tag, one wins and the others get a 412. | protocols | held | held | `rivals`. |
| P23 | A bulk load is one commit, of all of its input or none, and leaves no files behind. | INTERFACE; loading | broken: C3, D7 | held | `releases`, `documents`; *replay*. `loads` last ran on `8c4d0f6`. See P34 for an input that is itself cut off. |
| P24 | With `--replace`, a reader sees the old release or the new one, and never a mixture or an empty graph. | INTERFACE; loading | broken: C2, D6, D7 | **broken** in the case of P34 | ‡ `--replace` then puts [a part of the new release](../bugs/writer-that-cannot-be-seen.md) in place of the old. It held in `releases` and `documents`. [Find 31](#what-was-found-since-1b3696b). |
| P25 | Clocks may disagree or jump, and no answer depends on one. | promises | broken: C9 | held in part | *C9*. Jumps beside other faults were last tried on `ba931b4`, by *clocks* and *tangle*. A wall clock that is [over a day behind](#the-check-on-bfb194b) can refuse new certificates. |

## Exact answers, and reading input

| # | promise | source | on `3cbfda1` | latest verdict | by what |
| --- | --- | --- | --- | --- | --- |
| P26 | Results have no missing or doubled rows, across crashes, pauses, cuts, retries, splits and hubs. | brief 3 | held | held | Every answer of the checker and of *replay*; `storm`, `stormy-split`, `cycles`. |
| P27 | A query without `SERVICE` is answered as SPARQL 1.1 and the documented choices say. | README; queries | held | held in part | *replay*, for patterns, paths and counts. Random expressions were last tried on `ba931b4`, by *answers*. [Finds 15, 16](#what-was-found-since-1b3696b). |
| P28 | An update or a Graph Store request does what it says, or is refused and changes nothing. | protocols | broken: C1 | held since `6139ca9` | `graphs`; *replay*, *statuses*, *C1*. [Finds 12, 14, 15](#what-was-found-since-1b3696b). |
| P29 | A term has one id and the six orderings agree, so that no answer depends on the plan. | brief 3; queries | broken: E2, E5 | held | `releases`; *replay*, with loaders that race; *E2*, *E5*. |
| P30 | A `SERVICE` is joined as the standard says, and a part of its answer is never taken for the whole. | brief 3; queries | broken: C6, C7 | held since `c27237f` | `failing-service`; *C6*, *C7*. The cases of the finds, with nginx and Virtuoso. [Finds 17, 18](#what-was-found-since-1b3696b). |
| P31 | N-Triples, N-Quads, Turtle, TriG and RDF/XML are stored exactly or refused, and terms come back as they were written. | loading; README | held | held in part | Only the plain terms of the workloads. Random terms were last tried on `ba931b4`, by *terms*. |
| P32 | JSON-LD is stored as its specification says, or refused. | loading | broken: D1, D2, D3 | held | `documents`; *D1* to *D3*. |
| P33 | `--lenient` leaves out only invalid statements, names each, and makes none up. | INTERFACE; loading | broken: D4, D5, D6 | held | `documents`; *D4* to *D6*. |
| P34 | A document that is cut off fails its load, `PUT` or `LOAD`. | loading | broken: C4, D7 | **broken** if its writer cannot be seen | ‡ A file that ends between two statements [is taken for whole](../bugs/writer-that-cannot-be-seen.md) if its writer has died, has closed it for over a second, or is hidden. It held in `documents`, *C4* and *D7*. [Finds 21, 31](#what-was-found-since-1b3696b). |
| P35 | The five promises hold at the brief's test size, of 1,000 nodes and 2 billion triples. | brief | unchecked | not checked | It needs more than one machine. [The measurements at that size](scale.md) are of older code. |

## Explicit failure

| # | promise | source | on `3cbfda1` | latest verdict | by what |
| --- | --- | --- | --- | --- | --- |
| P36 | If a shard is out of reach, a query that needs it gets a 503 that names it, and never a part of the answer. | brief 4; README | held | held | `lose-shard`. |
| P37 | Requests that need only the other shards are still served. | promises; checker | broken: H9 | **broken** if the shard's nodes are half of the voters | `lose-shard` shows it on six nodes: the log stops too, and every query gets a 503. [The bug](../bugs/p37-six-nodes-and-a-lost-shard.md) is beyond a fix for writes on six nodes, and open for reads and for larger clusters whose replicas or votes have moved. It held on nine nodes. |
| P38 | A 2xx is the whole answer, and a failure under `stream=true` ends in an invalid line and a broken connection. | INTERFACE; promises | held | held since `2187dd7` | Every answer of the checker. A stream behind nginx. [Find 20](#what-was-found-since-1b3696b). |
| P39 | A 503 means that a shard or the log is out of reach, overload is a 429, and there is never a 500. | INTERFACE | broken: F11, I4, K6 | held in part | No run of the checker had a 500. Whether each 503 had cause was not judged. [A node that cannot spill](../bugs/p39-a-node-that-cannot-spill.md) broke it on `ba931b4`; that was fixed, and the case held on `e036312`. [Finds 25, 32](#what-was-found-since-1b3696b). |
| P40 | A query whose shards are in reach ends within `query_time_max`, even an export beside other work. | checker | broken: I2 | held in part | Seed 27050, on `8c4d0f6`, exported half a million triples and the writes since. ‡ Seeds 5005 and 1003, with ten million or more, [passed on `1b3696b`](checker.md#the-runs). |
| P41 | `timeout=` bounds a request and the work that it causes. | INTERFACE; README | broken: D10, G2, H7, I5 | held in part | `timeouts`, but without `--timed`; *D10*, *G2*, *H7*. |
| P42 | A client that hangs up cancels its query on every node. | INTERFACE | held | held | Every run of the checker. |
| P43 | A parameter that would change the meaning, a magic predicate, or a query beyond a stated limit gets a 400 that says why. | protocols; queries | held | held | *refusals*: 19 such requests. |
| P44 | Nothing is served from a corrupt file. | INTERFACE; operations | held | held since `58d5de8` | `corrupt`, `corrupt-at-rest`, `corrupt-log`, `disk-storm`, `damage-every-replica`. *flipped spool*. [Find 10](#what-was-found-since-1b3696b). |

## Memory

| # | promise | source | on `3cbfda1` | latest verdict | by what |
| --- | --- | --- | --- | --- | --- |
| P45 | No query takes a node's `RssAnon + RssShmem` over its budget. | brief 5; INTERFACE | broken: F4, F6, F7, F8, F9 | held | Memory every 10 ms in every run of the checker; `hogs`; *F4* to *F9*. |
| P46 | No update, document, load or dump does. | brief 5; promises | broken: D9, E3, E12, F2, F3, F5, F10, K2 | held | The same, and *F2*, *F3*, *F10*, *D9*, *E3*, *E12*, *K2*. [Find 33](#what-was-found-since-1b3696b). |
| P47 | Silent connections, frozen peers and strangers on the peer port do not. | promises; operations | broken: L4 | held | `flood`; *L4*. [Find 33](#what-was-found-since-1b3696b). |
| P48 | No request crashes a node, or stops the cluster. | brief 5 | broken: D8, E12, F1, F2 | held | Any exit or panic, in every run of the checker; `hostile-queries`. |
| P49 | A query that does not fit spills, and gets a 422 only for one huge row or group, or beyond `spill_bytes_max`. | brief 5; README | broken: F12 | held | `hogs`; *F12*. Failing and full disks were last tried on `ba931b4`, by *spills* and *sick disk*. |
| P50 | Writers that outrun the shards are slowed, and get a 429 only for want of memory, connections or room for keys. | promises | broken: I3 | held since `5d2c898` | *writers*: each 429 was for memory. *starved writes*. [Find 13](#what-was-found-since-1b3696b). |
| P51 | A slow client holds nothing that others wait for, and is the one that is closed when room runs short. | operations; architecture | broken: D11, E4, E9, G8 | held since `3c95b3a` | `flood`; *D11*, *E4*, *E9*. [Find 24](#what-was-found-since-1b3696b). |
| P52 | `hexad load` keeps to its own `--memory`. | `hexad load --help` | broken: D12 | held | *D12*. |

## Repair and availability

| # | promise | source | on `3cbfda1` | latest verdict | by what |
| --- | --- | --- | --- | --- | --- |
| P53 | Losing any one of three zones stops reads and writes for at most 2 s. | promises | broken: H1, I1 | **broken** on full cores | ‡ In [seed 5005](checker.md#the-runs), reads stopped for up to 4.24 s on a very busy machine. On `1b3696b`, seeds 5005 and 1003 passed once each, which shows no cure. [I1](../bugs/i1-fault-on-busy-cores.md) is open. [Find 34](#what-was-found-since-1b3696b). |
| P54 | One node that is killed, frozen or slowed costs the other nodes' clients no error. | promises | broken: G1, G11 | held in part | *G1*, *G11*. A steady load was last tried on `ba931b4`, by *one node*. |
| P55 | Messages that are lost or late cost only time, and a zone that is cut off from the leader's alone goes on through the third. | brief faults; promises | broken: G4, G5 | held | `lossy`, `bridge`; *replay*, *G4*, *G5*. |
| P56 | A node with an old or empty disk catches up before it votes or answers. | brief faults; promises | broken: A1, A6, A7, B2, B3, B4 | held | `wipe`, `roll-back`, `hard-case`, `empty-majority`, `last-copy`, `stand-ins`; *replay*. Not if [every member that answers is old](../bugs/b3-old-disks-of-former-voters.md), which nothing tells from a restart. |
| P57 | A node is `ready` only if it is current and serving, and once all are, a zone may be lost. | INTERFACE; checker | broken: G2, G7, H1, H10 | held since `494c65a` | Every fault of the checker begins when all are `ready`. *G2*, *G7*, *H1*, *H10*. [Find 4](#what-was-found-since-1b3696b). |
| P58 | † Six voters restart safely without one, and one restarts while a zone is down. | promises; operations | broken: A2, A7, A11 | given up | `cold-start` and `restart-in-outage` show that the cluster waits, and loses nothing. |
| P59 | A cluster whose nodes all restart on their own folders comes back unaided. | promises | broken: G4, H5 | held | `cold-start`; *H5*; *replay*, which kills all nodes at once, or at random system calls. |
| P60 | Damage is found, reported truly, and repaired from a peer without an operator. | INTERFACE; promises | broken: A9, B10, G10, H4 | **broken** if most voters lose their notes, or the ends of both log and note | ‡ The log then [waits for an operator](../bugs/most-voters-lose-both-ends.md), even if another voter has everything. The cuts under P6 are not found at all. It held in `corrupt`, `damage-every-log`, `damage-every-replica`, `damage-identity`, *A9* and *B10*. |
| P61 | Full disks refuse writes, serve reads, and recover when there is room. | promises | broken: G9, L5 | **broken** if a full voter has been left behind | ‡ If the election needs that voter, [the loss of the leader stops reads](../bugs/voter-left-behind-on-a-full-disk.md) until there is room. It held in `full-disk`, `disk-storm`, *L5* and *G9*. An answer that needs a spool file on a full disk gets a 429. |
| P62 | A node that is out of action for `dead_after` loses its replicas and its vote to its zone. | promises; operations | broken: G7, H2 | **broken** on two voters | With one vote in each of two zones, [the dead voter keeps its vote](../bugs/p62-one-vote-in-each-of-two-zones.md), as *shown* found on `a8c96f9`. It held in `stay-dead` and *G7*. |
| P63 | Nodes join, shards split and hubs spread without a failed request, and each of these ends. | promises; operations | broken: E1, G3, G6, H10 | held in part | `grow`, `stormy-split` and *replay*: each ended, and no answer was wrong. That no request fails was last judged on `ba931b4`, by *planned changes*. |
| P64 | `hexad cluster retire` returns once the replicas and votes have moved, or refuses and moves nothing. | operations | broken: H2 | held in part | `retire`, `retire-power-cut`; *replay*, *H2*. Failed requests were not judged. |
| P65 | Further copies come and go without a failed request, and one that is down holds nobody up. | promises; operations | broken: H3 | held in part | `copies`; *replay*. That no request fails was last judged as for P63. |
| P66 | A rolling restart by SIGTERM fails no request to the other nodes, and addresses can change, singly or all at once. | operations; promises | held | held in part | *replay* lost nothing by SIGTERM. Failed requests and new addresses were last judged as for P63, and all addresses at once on `41fd22b`. |
| P67 | A bulk load waits for no other loader, for a frozen node 15 s at most, and otherwise only until a split or a hub is done. | loading | broken: E3, G3, G6, G8, H10 | held in part | *E3*, *G3*, *G6*, *H10*. [Find 35](#what-was-found-since-1b3696b). |

## Recovery and backups

| # | promise | source | on `3cbfda1` | latest verdict | by what |
| --- | --- | --- | --- | --- | --- |
| P68 | `hexad recover` brings back every write that the surviving zone acknowledged, even if one of its nodes lagged. | brief 1; promises | broken: B5, B6, B7, B8, B9, L2 | held | `recover`, `recover-lagging`, `recover-copying`, `recover-damaged`, `stormy-power-cut`; *B5* to *B9*, *L2*. A zone whose dictionary has lost terms that its log no longer holds [is refused](../../docs/limits.md#what-hexad-does-not-do). [Find 36](#what-was-found-since-1b3696b). |
| P69 | A recovery keeps each write whole or not at all, and a report or a refusal changes nothing. | operations | held | held | `recover-damaged`; *L1*. |
| P70 | A recovery that is cut short can be repeated, and one that is done can be undone. | operations | broken: B11 | held in part | *B11*. Recoveries that are cut short were last tried on `ba931b4`, by *recovery*. [Finds 8, 9](#what-was-found-since-1b3696b). |
| P71 | A dump or a backup is one snapshot, while the store is in use. | operations | held | held | `copies`. |
| P72 | A backup that exits with 0 is durable, and restores into an empty cluster of any size. | operations | broken: C13, C14, K1 | held | `copies`; *C13*, *C14*; *K1*, for S3. |
| P73 | A dump or a backup that is incomplete is never taken for a whole one. | operations | broken: C5, K3, K5 | held | `copies`, `cut-copies`; *C5*, *K3*, *K5*. [Finds 23, 37](#what-was-found-since-1b3696b). |
| P74 | A restore goes only into an empty cluster, and loads nothing if any of its checks fails. | operations | broken: K4 | held | `copies`; *K4*. |

## Security

| # | promise | source | on `3cbfda1` | latest verdict | by what |
| --- | --- | --- | --- | --- | --- |
| P75 | In a cluster with tokens every node asks for one, and a token does what its role allows and no more. | operations | broken: E6, E7 | held | `tokens`; *E6*, *E7*. |
| P76 | Every node refuses a revoked token, even a node that was frozen or cut off meanwhile. | operations | held | held since `8c4d0f6` | `revoke`. [Find 22](#what-was-found-since-1b3696b). |
| P77 | A dishonest loader with a write token cannot harm another graph, another load or the dictionary's terms. | loading; promises | broken: E1, E2, E3, E12 | held | *E1* to *E5*, *E12*. |
| P78 | A node listens beyond loopback only with certificates and tokens, strangers cannot join, and no foreign web page can write. | operations | held | held in part | `stranger`. The rest was last tried on `ba931b4`, by *access*. |
| P79 | `LOAD`, `SERVICE` and JSON-LD contexts reach only the places that the settings allow. | operations; loading | held | held | *refusals*: 18 ways out, by links, dots and redirects, each as `LOAD`, `SERVICE` and a context. |
| P80 | `hexad certificates` gives each machine a key of its own, and leaves the authority's with the operator. | operations | broken: E10 | held in part | Only *E10*. |

## The command line and HTTP

| # | promise | source | on `3cbfda1` | latest verdict | by what |
| --- | --- | --- | --- | --- | --- |
| P81 | A command that writes exits with 0 if it committed, 1 if nothing changed, and 3 if the outcome is unknown. | INTERFACE; loading | broken: C10, H7, L1 | held since `8c4d0f6` | Every load of every run. *C10*, *H7*, *L1*. [Find 22](#what-was-found-since-1b3696b). |
| P82 | `hexad cluster up` starts the missing nodes with the settings that it is given, and `down` stops all nodes and nothing else. | INTERFACE | broken: E6, E8, H6 | held | *E6*, *E8*, *H6*. |
| P83 | `hexad cluster status` answers within 2 s, whatever is broken. | INTERFACE | held | held on `bfb194b` | *tangle*: 1.4 s at most, while faults overlap. |
| P84 | Answers carry `Hexad-Commit` and `Content-Length`, errors are `application/problem+json`, and a 429 has `Retry-After`. | INTERFACE | held | held on `8c4d0f6` | The main job of seed 27050. |
| P85 | `hexad demo`, `explain`, `/metrics` and the five named clients work as the README says. | README; INTERFACE | held | held in part | *front*: `hexad demo`, `explain`, `/metrics`, curl, SPARQLWrapper and rdflib. Comunica and Jena are tried only by `tests/clients/run.sh`, which is not independent. |
| P86 | The workbench shows results as they are stored, lists the running requests, and can cancel them. | operations; README | broken: E11, H8 | held in part | *H8*, and one update in a browser. Awkward terms, and cancelling from the page, were last tried on `ba931b4`, by *access*. [Find 11](#what-was-found-since-1b3696b). |

## What was found since 1b3696b

Most of these were found by testers who had written none of the code, with real processes. ‡ marks those that a developer found. Each link leads to the cause, the fix and its test.
The testers' cases were [repeated on `ddd9dbb`](#the-check-on-ddd9dbb), but for find 1, the setting of billions of years, and the one that was found by reading.

| find | it broke | what happened | seen on | fixed by |
| --- | --- | --- | --- | --- |
| 1 | P1 | A running node without a vote, whose whole folder was removed, [kept its zone counting](../bugs/folder-moved-while-running.md) as a copy. With another zone down, writes were acknowledged with one copy, for the 25 s that were watched. | `ddd9dbb` | `126a4e3` |
| 2 | P3, P6, P15 | [A voter whose note was gone](../bugs/note-that-is-gone.md) took a short log for a whole one, and an acknowledged write vanished (seed 26107, *A10b*). | `1b3696b`, `3362a86` | `1900145` |
| 3 | P3, P6, P15 | A voter whose log was removed while it ran [started again as if it had never had one](../bugs/log-lost-while-running.md), and an acknowledged write was missing from an answer, although an unmounted disk still had it. The next row's fix had made that immediate. The first fix missed a voter that was being mended. | `6425392`, `d338042` | `ff0c49b`, `ddd9dbb` |
| 4 | P1, P57 | A voter [whose folder was emptied while it ran](../bugs/files-removed-while-open.md) counted as a durable copy for 20 s, and stayed `ready`. The first fixes lost a last replica whose manifest was removed, and let [a folder that was moved](../bugs/folder-moved-while-running.md) take writes. | `1b3696b`, `3362a86`, `6425392`, `aaabf75` | `494c65a`, `9d88d4e`, `266afe4`, `0048c8e` |
| 5 | P6 | After voters had been started without their logs, `hexad recover` [dropped a write without asking](../bugs/lost-log-that-a-start-hides.md). It also did, with only a general warning, if the second copy was in a folder that had become empty or absent. | `1b3696b`, `8c4d0f6`, `ddd9dbb` | `eb1b2fe`, `d3b6481` |
| 6 | P6 | A voter [forgot that it may have lost entries](../bugs/claim-dropped-during-a-repair.md) before it had them back. This was found by reading, and shown in a simulation. |  | `0ffe2f0` |
| 7 | P11, P15 | A recovery by a newer version [did not stop the nodes of the older one](../bugs/recovery-by-another-version.md), so two histories ran side by side. | `6425392` | `ba07cdf` |
| 8 | P70 | `recover --undo` [dropped writes without asking](../bugs/undoing-without-a-log.md) on a machine without a voter. | `1b3696b` | `8f28395` |
| 9 | P70 | `recover --undo` [passed over retired nodes](../bugs/undoing-and-retired-nodes.md). After the first fix, a damaged folder blocked it without being named. | `3362a86`, `1213560` | `ccb52cc`, `9af370c` |
| 10 | P44 | A bit that [flipped in a spool's file](../bugs/spools-without-a-checksum.md) was committed, or served. | `8c4d0f6` | `58d5de8` |
| 11 | P18, P86 | One click in the workbench [applied an update twice](../bugs/workbench-sends-an-update-twice.md) when its node died. | `1b3696b` | `89d64ad` |
| 12 | P17, P28 | Racing Graph Store writes [got statuses that fit no order](../bugs/statuses-of-racing-graph-writes.md) of their commits. | `1b3696b`, `3362a86` | `6139ca9` |
| 13 | P50 | With that fix, deletes of single triples or loads into other graphs [could starve a `POST`](../bugs/graph-writes-starved-by-deleters.md), which got a 409. After the first fix, writers of new terms could starve a large write to a new graph. | `1213560`, `aaabf75` | `a08b1d8`, `5d2c898` |
| 14 | P28 | A compressed body that was empty [emptied a graph](../bugs/c2-empty-replacement.md). | `1b3696b` | `f7a7796`, `bf7585a` |
| 15 | P27, P28 | `--endpoint` with parameters [made a command use another graph](../bugs/endpoint-with-parameters.md). | `1b3696b` | `f9814b8` |
| 16 | P27 | A variable that was not grouped [was unbound in `HAVING` and `ORDER BY`](../bugs/ungrouped-variable-in-having.md). The first fix missed a form, and could change an `EXISTS`. | `1b3696b`, `8c4d0f6` | `c4e3b0d`, `12b92b9` |
| 17 | P30 | `SERVICE SILENT` [hid that a sound endpoint refused hexad's `VALUES`](../bugs/silent-hides-a-refusal-of-our-values.md), and gave wrong rows. The first two fixes each left a case. | `1b3696b`, `8c4d0f6`, `1213560` | `2a226ba`, `1213560`, `9af370c` |
| 18 | P30 | A join with Virtuoso [lost rows](../bugs/service-and-the-spelling-of-values.md) (‡). The first fixes doubled those of long strings, and still lost some of mixed types. A single typed value lost rows, or gained wrong ones. | `1b3696b`, `3362a86`, `12b92b9`, `6425392` | `552d3ff`, `f4c4bd3`, `000355b`, `6425392`, `c27237f` |
| 19 | P15 | A cache in front of hexad [gave out old answers](../bugs/caches-keep-answers.md). | `1b3696b` | `2187dd7` |
| 20 | P38 | Behind nginx, a streamed answer whose node died [arrived as a whole one](../bugs/streams-over-http-1-0.md). | `1b3696b` | `2187dd7` |
| 21 | P34 | `LOAD` replaced a graph with [part of a file that was still being written](../bugs/d7-file-that-changes.md). | `1b3696b` | `212ac9d` |
| 22 | P76, P81 | `hexad token revoke` [took a proxy's page for success](../bugs/c10-proxy-refusal.md), and a committed update that was repeated with `--timeout 0` exited with 1. | `1b3696b` | `8c4d0f6` |
| 23 | P73 | A dump that failed before it connected [left a valid, empty document](../bugs/dump-without-a-connection.md). | `1b3696b`, `f7a7796` | `0986874` |
| 24 | P51 | A node [held its own stall against a prompt client](../bugs/own-stall-held-against-clients.md) (*E9*, once in five runs). | `1b3696b` | `3c95b3a` |
| 25 | P39 | A setting of billions of years [gave every request a 500](../bugs/endless-durations.md). |  | `c4a1941`, `266afe4` |
| 26 | P3, P16 | ‡ One read error at a start [hid the only replica that had a write](../bugs/read-error-hides-the-last-replica.md). |  | `cba7679` |
| 27 | P6 | ‡ A damaged note [hid that a log was cut](../bugs/logs-and-notes-that-are-cut-off.md) between two entries. |  | `57247a5` |
| 28 | P6 | ‡ A write vanished if its logs were [both shortened and overwritten](../bugs/log-that-is-shortened-and-overwritten.md). |  | `31d5f23` |
| 29 | P11 | ‡ A copy of a cluster [could take its original's loads](../bugs/load-and-a-moved-endpoint.md). |  | `12e0eb3` |
| 30 | P20 | ‡ A small load that a proxy held for twelve minutes [was applied twice](../bugs/c8-paused-node-outlives-the-key.md). |  | `73ed5a4` |
| 31 | P24, P34 | ‡ `LOAD` took [an answer that was marked as a part](../bugs/c4-cut-off-load.md), and `--replace` [missed a stalled writer](../bugs/d7-file-that-changes.md). |  | `212ac9d`, `5aeb5dd` |
| 32 | P39 | ‡ A 503 came with every shard in reach: for [a body that could not be read back](../bugs/body-that-cannot-be-read-back.md), for a failed spill [beside a dead replica](../bugs/p39-a-node-that-cannot-spill.md), and for one [in a stream](../bugs/spill-that-fails-in-a-stream.md). |  | `2d91709`, `b670a7b`, `3362a86` |
| 33 | P46, P47 | ‡ [Short calls of a load](../bugs/short-calls-of-a-load.md), and [reports that waited for a frozen node](../bugs/reports-outside-the-budget.md), took memory that was not counted. |  | `2ab5afd`, `4a14afd` |
| 34 | P53 | ‡ Writes [waited 2 s for a voter](../bugs/writes-wait-for-a-deaf-voter.md) that did not hear the leader. | `1b3696b` | `9c27d3b` |
| 35 | P67 | ‡ A load [waited for merges that nobody had begun](../bugs/dictionaries-outrun-their-merges.md). |  | `d134e91` |
| 36 | P68 | ‡ A recovery refused [two lost object sides while a hub spread](../bugs/two-lost-object-sides-while-a-hub-spreads.md). | `1b3696b` | `080bf0d` |
| 37 | P73 | ‡ A dump whose output was not open for writing [exited with 0](../bugs/k5-reader-dies.md). |  | `37e645e` |

## The newer checks on 3cbfda1

Each row is a run of one fault on six nodes, with `--writers 1 --readers 1 --rest-ms 150`. All of these faults are in the sets `disasters` and `requests`, and pass in seeds 17006 and 18004.

| fault or client | seed | bugs | on `3cbfda1` |
| --- | --- | --- | --- |
| `last-copy` | 11101 | A2 | Acknowledged writes were lost, and commit numbers were given twice. It stopped before its second round, which is for A1. |
| `stand-ins` | 11102 | A6 | Both halves went on. Writes were lost, and nodes panicked. |
| `drill` | 11103 | B1 | The copy stopped a node of the original, which then showed the copy's write. |
| `fork` | 11115 | A8, B4 | The folder of another history joined, and answered. |
| `recover-copying`, `recover-missed-load` | 11101, 11102 | B6, B5 | A zone that had acknowledged writes could not be recovered. |
| `recover-alone` | 11104 | B12 | One zone alone acknowledged 571 writes. |
| `recover-in-error` | 11150 | L3 | The recovery went ahead while the other zones were committing. |
| `recover-damaged-ordering` | 11103 | B9 | The recovery was refused. |
| `damage-every-log`, `damage-every-replica` | 11131, 11132 | A9, B10 | The cluster never came back. |
| `damage-identity` | 11133 | H4 | The nodes did not start. |
| `stormy-power-cut`, `retire-power-cut` | 11140, 11142; 11141 | B5, B8 | **Nothing was found,** in eleven power cuts and one retirement, so these two have yet to show that they can catch a bug. Seed 11142 failed only for too few releases. |
| `documents`, beside kills, pauses and cuts | 11120, 11121 | C2, C4, C10, D3, D4, D6, D7 | Every empty pipe, error page, shrinking file, damaged Turtle and cut download was committed, and in 11121 the odd JSON-LD too. An update that exited with 1 behind the proxy was applied. Ctrl-C (C3) is a race, and did not show. |
| `cut-copies` | 11114 | C5, K3, K5 | A dump without a reader exited with 0. Its fragment, and a backup's folder, were loaded. |
| `failing-service` | 11113 | C6 | 9,744 rows, where only 0 or 10,000 are right. |
| `race-refusals` | 11112 | C12 | "The graph already exists". |
| `hostile-queries` | 11115, 11116 | F1, F8 | On three nodes, one died. On six, one took 469 MiB of 256. A first form of the fault found nothing (11111). |

**The checker still lacks:** a power cut that drops what was not synced, on one machine (A10); old disks of former voters (B3); a load while a zone joins (B7); undoing a recovery (B11); a refused write that a recovery
brings back (L1); disks that block, and name servers; jumps of the monotonic clock; commands that are killed at each step; compressed input; `union_default_graph`; dishonest loaders; S3; and a verdict on each 429 and 503.

## The runs

Each began with six nodes of 256 MiB, unless its row says otherwise, and shared six to sixteen busy cores with other runs. `51750b2` was a release build, `65e7d49`, `bfb194b` and those from `ba931b4` on were ones without LTO, and the others were development builds.
All had `--writers 2 --readers 2 --rest-ms 100`, and with `loads` also `--load-triples 300000`, but for seed 18009: one of each, and `--triples 1500000 --rate 10 --write-rate 2000 --seconds 240`. Seed 24030 had one of each too, and `--rest-ms 200 --triples 500000 --rate 5 --write-rate 500 --seconds 150`. Seed 27050 had that main job too, with two of each. The faults' targets are left out here.

| commit | seed | faults | other clients | writes acknowledged | answers checked | peak MiB | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `51750b2` | 17006 | `disasters`, `recover-damaged` | `documents, rivals, graphs` | 23,725 | 20,727 | 84 | passed |
| `51750b2` | 18001 | `last-copy`, `hogs`, `stand-ins`, `fail-sync`, `fork`, `stormy-split`, `recover-alone`, `full-disk`, `damage-every-log`, `stay-dead`, `recover-damaged-ordering`, `disk-storm` | `documents, rivals, graphs, releases, cycles` | 16,254 | 14,520 | 148 | passed |
| `51750b2` | 18002 | `replace`, `roll-far-back`, `recover-lagging`, `corrupt`, `cold-start`, `damage-every-replica`, `wipe`, `recover-copying`, `storm`, `hard-case`, `revoke`, `flood` | `tokens, releases, rivals, copies, timeouts` | 12,211 | 11,488 | 152 | passed |
| `51750b2` | 18003 | on nine nodes: `lose-shard`, `retire`, `stormy-move`, `stormy-power-cut`, `recover`, `copies`, `unreadable`, `bridge`, `hostile-queries`, `damage-identity` | `graphs, cycles, rivals` | 15,407 | 12,854 | 78 | passed |
| `51750b2` | 18004 | on three nodes of 128 MiB: `kill`, `pause`, `wipe`, `roll-back`, `hard-case`, `storm`, `hogs`, `hostile-queries`, `recover`, `full-disk`, `fail-sync`, `race-refusals`, `failing-service`, `cut-copies` | `graphs, documents, rivals` | 8,668 | 5,683 | 90 | passed |
| `51750b2` | 18005 | `outages`, `grow`, `split` | `loads, releases, copies, timeouts, cycles` | 17,604 | 17,299 | 103 | passed |
| `51750b2` | 18006 | `disks` | `graphs, releases, rivals` | 15,208 | 12,145 | 95 | passed |
| `51750b2` | 18007 | on twelve nodes: `retire-power-cut`, `recover-missed-load`, `grow`, `recover-copying`, `stay-dead`, `stormy-power-cut`, `disk-storm`, `recover-lagging`, `lose-shard` | `releases, graphs, documents` | 24,547 | 26,077 | 57 | passed |
| `51750b2` | 18008 | `takeovers`, `restart-without-zone`, `found-again`, `namesake`, `restart-in-outage`, `drill`, `recover-in-error` | `rivals, tokens, releases` | 17,217 | 14,299 | 80 | passed |
| `51750b2` | 18009 | on nine nodes, under the main job: `kill`, `pause`, `cut`, `wipe`, `corrupt`, `stormy-split` | `graphs, copies` | 20,609 | 14,213 | 97 | passed |
| `51750b2` | 18012 | `stranger`, `empty-majority`, `foreign`, `lose-shard` | `tokens` | 1,749 | 1,447 | 33 | passed |
| `185576c` | 18010 | `recover-missed-load`, `recover-lagging`, `stormy-power-cut`, `stormy-split`, `disk-storm`, `pause`, `retire-power-cut`, `recover-copying`, `full-disk`, `storm` | `releases, documents, graphs` | 30,931 | 27,280 | 89 | passed |
| `185576c` | 18011 | `pause`, `cut`, `kill`, `storm`, `stormy-split`, `roll-back`, `corrupt`, `stormy-move`, `copies`, `recover`, `fail-sync`, `mute` | `loads, releases, copies` | 14,277 | 13,030 | 99 | passed |
| `f01e81a` | 18021 | `disasters`, `recover-damaged` | `documents, rivals, graphs` | 17,639 | 16,440 | 63 | passed |
| `f01e81a` | 18022 | `short`, `requests`, `revoke` | `tokens, cycles, timeouts, copies` | 11,289 | 9,338 | 129 | passed |
| `f01e81a` | 18023 | `disks` | `graphs, releases` | 12,995 | 10,949 | 60 | passed |
| `f01e81a` | 18024 | `stormy-split`, `stormy-move`, `retire`, `replace`, `recover-lagging`, `cold-start`, `storm`, `recover` | `releases, rivals` | 12,610 | 10,882 | 54 | passed |
| `65e7d49` | 19001 | `disasters`, `recover-damaged` | `documents, rivals, graphs` | 25,493 | 22,213 | 62 | passed |
| `65e7d49` | 19002 | `short`, `requests`, `revoke` | `tokens, cycles, timeouts, copies` | 10,484 | 8,463 | 107 | passed |
| `65e7d49` | 19003 | `disks` | `graphs, releases` | 15,505 | 12,237 | 70 | passed |
| `65e7d49` | 19004 | `stormy-split`, `stormy-move`, `retire`, `replace`, `recover-lagging`, `cold-start`, `storm`, `recover` | `releases, rivals` | 12,198 | 10,714 | 44 | **failed**, by [a mistake in the checker](#the-check-on-65e7d49) |
| `65e7d49` | 19016 | `pause`, `cut`, `kill`, `storm`, `stormy-split`, `roll-back`, `corrupt`, `copies`, `recover`, `fail-sync`, `lose-shard` | `loads, releases, copies` | 9,138 | 8,018 | 73 | passed |
| `65e7d49` | 19020 | on nine nodes: `lose-shard`, `retire`, `stay-dead`, `recover`, `unreadable` | `graphs, cycles, rivals` | 6,449 | 5,542 | 41 | passed |
| `65e7d49` | 19021 | on three nodes of 128 MiB: `kill`, `pause`, `wipe`, `roll-back`, `hard-case`, `storm`, `hogs`, `hostile-queries`, `recover`, `full-disk`, `fail-sync`, `damage-every-replica` | `graphs, documents, rivals` | 7,750 | 5,120 | 88 | passed |
| `65e7d49` | 19022 | `takeovers`, `restart-without-zone`, `found-again`, `empty-majority`, `roll-far-back` | `rivals, releases` | 17,193 | 14,309 | 62 | passed |
| `bfb194b` | 20001 | `disasters`, `recover-damaged` | `documents, rivals, graphs` | 19,886 | 17,433 | 71 | passed |
| `bfb194b` | 20002 | `short`, `requests`, `revoke` | `tokens, cycles, timeouts, copies` | 13,258 | 10,588 | 111 | passed |
| `bfb194b` | 20003 | `disks` | `graphs, releases` | 17,718 | 13,375 | 62 | passed |
| `bfb194b` | 20004 | `stormy-split`, `stormy-move`, `retire`, `replace`, `recover-lagging`, `cold-start`, `storm`, `recover` | `releases, rivals` | 14,018 | 12,819 | 49 | passed |
| `bfb194b` | 20016 | on twelve nodes: `retire-power-cut`, `recover-missed-load`, `stormy-power-cut`, `disk-storm`, `recover-lagging`, `damage-every-log`, `roll-far-back`, `lose-shard` | `releases, graphs` | 22,172 | 20,688 | 46 | passed |
| `bfb194b` | 20017 | `stormy-power-cut`, `damage-every-log`, `roll-back`, `roll-far-back`, `corrupt`, `recover-damaged-ordering`, `recover`, `fail-sync`, `stormy-power-cut`, `recover-alone` | `rivals, releases` | 6,556 | 5,973 | 43 | passed |
| `bfb194b` | 20018 | on three nodes: `stormy-power-cut`, `roll-far-back`, `damage-every-log`, `recover-lagging`, `roll-back`, `recover-damaged`, `storm`, `recover` | `graphs, rivals` | 19,119 | 11,160 | 86 | **failed**, by [a mistake in the command](#the-check-on-bfb194b) |
| `bfb194b` | 20025 | on three nodes: `stormy-power-cut`, `roll-far-back`, `damage-every-log`, `roll-back`, `recover-damaged-ordering`, `stormy-power-cut`, `recover` | `graphs, rivals` | 6,959 | 4,352 | 76 | passed |
| `bfb194b` | 20026 | `roll-far-back`, `stormy-power-cut`, `recover-lagging`, `damage-every-log`, `disk-storm`, `recover-damaged-ordering`, `last-copy`, `stormy-power-cut`, `recover-copying` | `rivals, releases` | 13,023 | 11,789 | 44 | passed |
| `bfb194b` | 21001 | `disasters`, `recover-damaged` | `documents, rivals, graphs` | 19,590 | 16,919 | 56 | passed |
| `bfb194b` | 21002 | `short`, `requests`, `revoke` | `tokens, cycles, timeouts, copies` | 7,609 | 6,568 | 91 | passed |
| `bfb194b` | 21003 | `disks` | `graphs, releases` | 17,015 | 13,717 | 61 | passed |
| `bfb194b` | 21004 | `stormy-split`, `stormy-move`, `retire`, `replace`, `recover-lagging`, `cold-start`, `storm`, `recover` | `releases, rivals` | 8,852 | 8,136 | 45 | passed |
| `bfb194b` | 21601 | `disasters`, `recover-damaged` | `documents, rivals, graphs` | 17,196 | 15,052 | 59 | passed |
| `bfb194b` | 21602 | `short`, `requests`, `revoke` | `tokens, cycles, timeouts, copies` | 9,054 | 7,744 | 104 | passed |
| `bfb194b` | 21603 | `disks` | `graphs, releases` | 11,470 | 10,162 | 49 | passed |
| `bfb194b` | 21604 | `stormy-split`, `stormy-move`, `retire`, `replace`, `recover-lagging`, `cold-start`, `storm`, `recover` | `releases, rivals` | 11,308 | 9,870 | 41 | passed |
| `ba931b4` | 24001 | `disasters`, `recover-damaged` | `documents, rivals, graphs` | 14,276 | 14,255 | 49 | passed |
| `ba931b4` | 24002 | `short`, `requests`, `revoke` | `tokens, cycles, timeouts, copies` | 8,716 | 7,913 | 102 | passed |
| `ba931b4` | 24003 | `disks` | `graphs, releases` | 10,243 | 9,152 | 48 | passed |
| `ba931b4` | 24004 | `stormy-split`, `stormy-move`, `retire`, `replace`, `recover-lagging`, `cold-start`, `storm`, `recover` | `releases, rivals` | 7,757 | 7,467 | 34 | passed |
| `ba931b4` | 24030 | on nine nodes, under the main job: `kill`, `pause`, `full-disk`, `disk-storm`, `lose-shard` | `graphs` | 8,437 | 6,306 | 64 | passed |
| `1b3696b` | 27001 | `disasters`, `recover-damaged` | `documents, rivals, graphs` | 22,025 | 17,930 | 78 | passed |
| `1b3696b` | 27002 | `short`, `requests`, `revoke` | `tokens, cycles, timeouts, copies` | 10,901 | 9,283 | 122 | passed |
| `1b3696b` | 27003 | `disks` | `graphs, releases` | 16,093 | 12,215 | 61 | passed |
| `1b3696b` | 27004 | `stormy-split`, `stormy-move`, `replace`, `recover-lagging`, `cold-start`, `storm`, `recover` | `releases, rivals` | 9,670 | 8,037 | 36 | passed |
| `1b3696b` | 27005 | on nine nodes: `lose-shard`, `retire`, `stay-dead`, `grow`, `copies`, `bridge`, `lossy` | `graphs, cycles, rivals` | 9,366 | 7,830 | 58 | passed |
| `1b3696b` | 27006 | `restart-without-zone`, `found-again`, `namesake`, `unreadable`, `stranger`, `empty-majority`, `flood`, `lose-half`, `restart-in-outage` | `tokens, rivals` | 4,446 | 3,304 | 179 | passed |
| `1b3696b` | 27020 | with `query_time_max=15s`: `stormy-split`, `recover-lagging`, `stormy-power-cut`, `roll-far-back`, `recover`, `stormy-move`, `damage-every-replica`, `storm`, `recover-missed-load`, `disk-storm` | `releases, graphs, cycles` | 14,400 | 13,545 | 65 | passed |
| `3362a86` | 27031 | `disasters`, `recover-damaged` | `documents, rivals, graphs` | 21,867 | 19,296 | 52 | passed |
| `3362a86` | 27032 | `short`, `requests`, `revoke` | `tokens, cycles, timeouts, copies` | 9,386 | 8,165 | 111 | passed |
| `3362a86` | 27033 | `disks` | `graphs, releases` | 13,008 | 10,802 | 53 | passed |
| `3362a86` | 27034 | `stormy-split`, `stormy-move`, `replace`, `recover-lagging`, `cold-start`, `storm`, `recover` | `releases, rivals` | 8,823 | 7,235 | 40 | passed |
| `3362a86` | 27035 | on nine nodes: `lose-shard`, `retire`, `stay-dead`, `grow`, `copies`, `bridge`, `lossy` | `graphs, cycles, rivals` | 10,798 | 9,404 | 49 | passed |
| `3362a86` | 27036 | `restart-without-zone`, `found-again`, `namesake`, `unreadable`, `stranger`, `empty-majority`, `flood`, `lose-half`, `restart-in-outage` | `tokens, rivals` | 4,231 | 3,285 | 178 | passed |
| `8c4d0f6` | 27050 | on nine nodes, under the main job: `kill`, `pause`, `cut`, `wipe`, `stormy-split`, `full-disk` |  | 16,308 | 12,680 | 68 | passed |
| `8c4d0f6` | 27051 | `kill`, `pause`, `cut`, `deafen`, `no-calls-in`, `no-calls-out`, `stop`, `storm`, `recover`, `grow` | `loads, releases, copies` | 4,499 | 4,356 | 53 | passed |
| `ddd9dbb` | 27201 | `disasters`, `recover-damaged` | `documents, rivals, graphs` | 21,303 | 16,496 | 74 | passed |
| `ddd9dbb` | 27202 | `short`, `requests`, `revoke` | `tokens, cycles, timeouts, copies` | 9,338 | 7,466 | 100 | passed |
| `ddd9dbb` | 27203 | `disks` | `graphs, releases` | 17,130 | 12,773 | 70 | passed |
| `ddd9dbb` | 27204 | `stormy-split`, `stormy-move`, `replace`, `recover-lagging`, `cold-start`, `storm`, `recover` | `releases, rivals` | 10,147 | 7,838 | 65 | passed |
| `ddd9dbb` | 27205 | on nine nodes: `lose-shard`, `retire`, `stay-dead`, `grow`, `copies`, `bridge`, `lossy` | `graphs, cycles, rivals` | 12,192 | 10,333 | 58 | passed |
| `ddd9dbb` | 27206 | `restart-without-zone`, `found-again`, `namesake`, `unreadable`, `stranger`, `empty-majority`, `flood`, `lose-half`, `restart-in-outage` | `tokens, rivals` | 4,664 | 3,362 | 127 | passed |

**The one-off scripts** ran each node as its own process too. They ran on `51750b2`, unless a row says otherwise.

| script | what it does | result |
| --- | --- | --- |
| *answers* | Random queries on a graph that is written while nodes fail, compared with Oxigraph. | Three runs **failed**, in 27 queries, and each time the script's oracle was at fault: it gave strings with a language no boolean value, failed on 0 / 0.5 and beyond 64 bits, counted a path's inner nodes in `COUNT(DISTINCT *)`, and twice misjoined a `SERVICE`, as a join by hand showed. With those mended, four runs passed, two of them with seeds that had failed. |
| *one node*, *clocks* | Reads, keyed increments and loads, while one node is killed, stopped, frozen, slowed or cut off, or two are frozen or cut off, or clocks jump. | passed three times, and once on `185576c`. Beside jumps of the clocks, spared nodes gave two 504s and a 503. |
| *pressure* | On nodes of 128 MiB: eight kinds of query that spill, while nodes fail; hang-ups; 96 writers. | passed twice, in 85 MiB. With 14 clients, 8 of 50 queries ran out of their 120 s. |
| *heavy* | Random heavy queries and updates, 16 at a time, on hubs and terms of up to 2 MB. The rows are not judged. | passed twice, in 89 of 128 MiB |
| *folders* | After loads, growth, splits and moved votes, each node gets a current, old, empty or damaged folder, or none. One at least is sound. They start, or are recovered. Any answer must have every write. | passed in 249 cases: 91 served, 59 waited, 54 were recovered, and 45 recoveries were refused. Whether each wait or refusal had cause was not judged. It also passed on `185576c`, and twice on `3cbfda1`, **so it has yet to show that it can catch a bug.** |
| *recovery* | Cuts recoveries and their undoing short, and restores spoilt backups. | passed, after a first run that misread `identity.json` |
| *access* | See P78, P85 and P86. | passed, after a first run that **failed** by two mistakes of its own: it counted its own dead children as nodes, and did not expect a prefix. |
| *missed loads* | Replaces graphs while nodes fail, shards split, and one node's staged files are damaged. Two zones are then each recovered alone. | passed four times on `185576c` |
| *slow* | Freezes a node for 1.5 s in every 5.5 s, with slowed copies, while bulk loads go on. | passed on `185576c`, without a copy |
| *shown*, *images*, *edges* | Recoveries after a cut; former voters on old disks; bodies that stall, and heads that cannot be parsed. | passed |

On `f01e81a`, with new seeds, the first eight rows passed again: *folders* and *missed loads* twice.

**The scripts of the known bugs:** 100 of 101 held. Those of the dishonest loader have been taught the present protocol.
*G8* **fails** as it was written, since it counts a dump's two comment lines. Without them it holds, on `185576c`.

### The check on 65e7d49

The checker's runs are in the table above. Two runs failed, one of the checker and one of a script, and in both hexad's answer was right.

**Seed 19004 failed** in `replace`, with "succeeded with the vote of a replaced process" (P7). That call sent a write again with its key, 48 s after it had been acknowledged, and got the first commit's number, as P20 demands.
It came 0.14 s after the cut, while the leader was on that side and had not yet stepped down. The three replaced processes had already stopped, and no other call succeeded on that side.
The checker counted every success there as a violation, although such a repeat needs no vote. It has since been [mended](../replaced-tests.md#the-checkers-repeated-writes-beside-a-replaced-process), and that history now passes.

| script | seeds | result |
| --- | --- | --- |
| *answers* | 19005, 19019 | The first **failed** in one query, by Oxigraph's fault. The inner group `{ ?a :p ?c . ?b :r ?a FILTER NOT EXISTS { ?b ?p ?x } }` can have no rows, since `?x` is unbound there. Oxigraph finds none for it alone, but finds some when it is joined with a pattern that binds `?x`. The second passed. |
| *one node*, *clocks*, *pressure*, *access*, *heavy*, *recovery* | 19006 to 19011 | passed |
| *folders* | 19012, 19014 | passed in 38 cases: 4 served, 20 waited, 3 were recovered, and 11 recoveries were refused |
| *missed loads* | 19013, 19015 | passed |
| *fragmented ids* | 19017 | passed. After racing and killed loads, a zone loses runs of its dictionary, and is recovered. |
| *old formats* | 19018 | passed. A folder and a loader of `51750b2` are refused, the folder is left as it is, and its backup restores. |
| those of the known bugs | | 99 of 100 held. *G8* **failed** for its two comment lines, as above, and held without them. *C8* was not run. |

Not repeated were twelve nodes, the main job, and anything with `--timed`.

### The check on bfb194b

The checker's runs are in the table above. No run found a lost write, a wrong answer, a stale snapshot, a crash or a node over its budget. Seeds 20002, 21002 and 21602 show P37 again.
**Seed 20018 failed** since it was given `recover-lagging`, which waits for six voters, on three nodes. The faults before that ran, and its history has no other violation.

**P49 was broken** on this commit. A node whose disk fails its writes, or is full, gives a 422 to a sound query whose answer it must spool: "there is no room to spool it: Input/output error". The other nodes answer that query.
And once a node has spilled 16 MiB, a disk that something else has filled gives a 422 too, far below `spill_bytes_max`. Both blame the request for a node's fault.
`cadf456` has [fixed](../bugs/a-bad-disk-blames-the-query.md) both. On `7e62cd0`, a development build which has that fix, *sick disk* (seed 21700), *spills* (21701, 21702, with 19 failing or full disks) and *tangle* (21703, 21704) passed.

In *tangle*, *spills*, *terms* and *restores*, faults from five sources overlap, on 3 to 11 nodes with tokens, and in some runs TLS. After each 10 to 30 s of them, every node must become `ready` unaided.

- **Processes** are killed, stopped, frozen or moved to another address. Each folder is an ext4 file system of its own, so a power cut drops what was not synced. In one zone, disks come back empty, old or damaged.
- **The network** is cut one way or both, loses packets or only the large ones, or resets connections.
- **Disks** block, fail their writes, are slow, or fill up.
- **Clocks** jump by up to 25 hours.
- **An operator** splits shards, adds nodes, changes the number of copies, and retires nodes, whose folders are then deleted at once.

| script | what it does | seeds | result |
| --- | --- | --- | --- |
| *tangle* | Random updates, Graph Store requests and loads race on six graphs, with keys and without. The record is replayed in the order of its commits, and every answer, refusal, dump and backup must fit. After power cuts of all nodes, each zone is recovered alone: any that recovers must show a state that once was, and two must have every acknowledged write, or one if disks were lost just before. | 21102, 21103, 21110 to 21114, 21120 to 21124, 21130 to 21134, 21140 to 21144, 21150 to 21156, 21616, 21620 | 29 passed, and two **failed** (1, 2). In all: 2,411 faults, 27,241 writes, 55,750 answers, 1,107 refusals, and 184 zones recovered after 70 power cuts. |
| | Its first run. | 21101 | **failed** by its own mistake: it expected a 404 for a `DELETE` with a key of a graph that does not exist. |
| | That it can fail: with one write left out of the replay, and twice on `3cbfda1`. | 21104; 21105, 21106 | **failed**, as they should. `3cbfda1` applied a keyed write twice, and gave a repeat another status. |
| *spills* | On 128 MiB: seven kinds of query that spill or spool, on a graph that is replaced, beside updates of 300 KB. Every row is judged. | 21201 to 21209, 21617 | 21201, 21206 and 21208 passed. Seven **failed** for P49, and 21209 also for (3). The first four of those stopped at their first 422. The peak was 65 MiB. |
| *sick disk* | One of three nodes fails its writes, and is asked for 80,000 rows. | 21623 | **failed** for P49, as did the run before it. Two earlier forms met only spills, and passed; one could not be set up. |
| *terms* | See P31. A fifth of the documents whose end can be told are cut off. All is read back in five formats, and after a restore. | 21301 to 21303, 21621 | passed, with 1,191 documents |
| *restores* | Restores race with each other and with a writer. See also P43 and P79. | 21501, 21502, 21619 | passed, with 89 restores |
| *twins* | See P8. The two processes are then given different zones, restart, and meet. | 21401 to 21404, 21618 | passed. Once both stopped, each for the other, and one had to be started again. |
| *planned changes* | See P66. No request to a node that stays up may fail. | 21451 to 21455, 21622 | passed |
| *answers* | | 20005, 21005, 21605 | The first **failed** in one query, by Oxigraph's fault, as in 19005: a join by hand gives hexad's rows. The others passed. |
| *one node*, *clocks*, *pressure*, *access*, *heavy* | | 20006 to 20010, 21006 to 21010, 21606 to 21610 | passed |
| *recovery* | | 20011, 20020, 20024, 21011, 21611 | passed |
| *folders* | | 20012, 20014, 20019, 20021, 21012, 21014, 21612, 21614 | passed |
| *missed loads* | | 20013, 20015, 21013, 21015, 21613, 21615 | passed |
| *old formats*; *fragmented ids* | | 20022; 20023 | passed |
| *A1* to *A11*, *B1* to *B12*, *C8*, *L1* to *L5* | | | All 29 held. |

1. In 21150 the script moved node 1 to the address that node 11 was later given, so that one could not start. The script has been mended.
2. In 21152 a load of 870 triples had not ended after 150 s, of which the last 37 had no fault (P67). **That was [a bug](../bugs/load-and-a-moved-endpoint.md), which has since been fixed.** The node that it began at had moved, so after their next restart all nodes refused it, and it needed 90 s to give up. The seed passed with the fix, and again with a correction to it.
   In seeds 21153 to 21156, with like settings, loads took over 90 s too, and were seen waiting for a core: the machine had a load average of over 100 on 32 cores, and the command lowers its own priority. All of those ended.
3. In 21209 one of three voters had its wall clock 25 hours behind, and so refused the others' certificates, which are valid from a day before they are made. Two restarted nodes waited for it. The script had never ended that fault, and now does.

Because of that load average, few bulk loads fitted into each run. Not repeated were the main job, large loads, anything with `--timed`, and the scripts of the other known bugs. Apart from those five runs, this check covered nothing after `bfb194b`.

### The check on ba931b4

The checker's runs are in the table above. No run found a lost write, a wrong answer, a stale snapshot, a crash or a node over its budget. The machine had a load average of 90 to 290 on 32 cores.

**P39 was broken** on this commit, as it was on `bfb194b`. A node whose disk fails its writes answers a sort that it must spill [with a 503](../bugs/p39-a-node-that-cannot-spill.md), although it reaches every shard.

| script | seeds | result |
| --- | --- | --- |
| *sick disks*, which is *sick disk* with queries that spill, and allows no 503 | 24031, 24032; 24033 on `bfb194b` | The first could not be set up: on disks of 100 MiB, one of its queries was refused before any fault. The others **failed**, for P39. |
| *pressure* | 24008, 24037, 24038; 24039 on `bfb194b` | The first **failed** (1). The others passed. |
| its `CONSTRUCT` alone | 24035; 24036 on `bfb194b` | passed. Without faults it took 10 to 13 s on both. |
| *tangle* | 24016, 24020, 24034 | passed, the last on nine nodes. In all: 202 faults, 1,619 writes, 3,515 answers, and 24 zones recovered after 8 power cuts. |
| *answers*, *one node*, *clocks*, *access*, *heavy*, *recovery* | 24005 to 24007, 24009 to 24011 | passed |
| *folders* | 24012, 24014 | passed in 42 cases: 13 served, 13 waited, 6 were recovered, and 10 recoveries were refused |
| *missed loads* | 24013, 24015 | passed |
| *spills*, *twins*, *restores*, *terms*, *planned changes*, *sick disk* | 24017 to 24019, 24021 to 24023 | passed |
| ‡ a lost dictionary run, and lost sides, by the scripts that came with their fixes | | passed |
| those of the known bugs | | 100 of 101 held, *C8* among them. *G8* **failed** for its two comment lines, as above, and held without them. |

1. One of its eight queries, a `CONSTRUCT` of 1.2 million triples, had no answer when the script's time ran out. Of 15 requests, three lost their connection and one got a 504 after 120 s. The other answers were right.
   **This has not been traced,** since the script did not then note which request was which. The likely cause is the machine: in the three later runs, on both commits, the slowest query took 53 to 78 s, and that one 19 to 47 s.

Not repeated were twelve nodes, large loads, seed 1003 and anything with `--timed`. The main job of seed 24030 got no 429, so it did not meet the case that seed 1003 did.

### The check on e036312

**Its logs were not kept,** so its runs are not in the table above. All 23 runs of the independent check passed. The scripts of the known bugs held, but for *G8*, which **failed**, and *C8*, which was not run.
The case of P39 held, and so did 14 cases, on real processes, of [the recovery that `31e0af9` mended](../bugs/lost-side-and-a-lagging-shard.md).

### The checks on 1b3696b and 3362a86

**A first check of `1b3696b`,** with seeds from 26001, was cut short, and **its logs were not kept.** It found P6 broken in seed 26107, by [a note that was gone](../bugs/note-that-is-gone.md).
And *E9* **failed** once in five runs, since [a node held its own stall against a client](../bugs/own-stall-held-against-clients.md) (P51).

The whole check then ran on `1b3696b` and on `3362a86`, on eight cores of a machine with a load average of 90 to 240. The checker's runs are in the table above, and seeds 27002 and 27032 show P37 again.
A first start of seed 27050 **failed** by a mistake in its command, before anything ran. The checker and *replay* found no lost write, wrong answer, stale snapshot or panic, and the checker no node over its budget.

| script | what it does | commits and seeds | result |
| --- | --- | --- | --- |
| *replay* | Random updates and loads race with queries, on one to nine nodes, while hubs spread, shards split, members change, and nodes and system calls fail. The record is replayed in Oxigraph in the order of its commits, and every answer must fit. | `1b3696b`: 27101 to 27112. `22b4b87`: 27113 to 27117. `f7a7796`: 27119 to 27123. `3362a86`: 27041 to 27043, 27124, 27125. `12b92b9`: 27126. | All 28 passed, with 60,802 writes and 94,388 answers. The script grew meanwhile, so the early seeds drew other requests and faults. |
| | That it can fail, with writes left out of the replay. | `22b4b87`: 27118 | **failed**, as it should |
| *statuses* | Graph Store writes race, and each status must fit the order of the commits. | `3362a86`: 27130. `12b92b9`: 27074, 27131, 27132. | The first **failed**, with 572 wrong statuses in 4,414 writes (P17, P28). The others, which had the fix, passed. |
| *created* | Two clients create one graph, and then both delete it. | `1b3696b`; `12b92b9` | **failed**; passed |
| *emptied* | The folder of a running voter is emptied while another zone is down. | `1b3696b`, `3362a86` | **failed** in all five runs (P1, P57) |
| *idle keys* | A key is used again after 595 s and a restart. | `1b3696b` | passed |
| *odd updates* | 17 updates, which were judged by eye. | `1b3696b` | passed |
| *A10b* | The case of the note that was gone. | `3362a86`; `8c4d0f6` | **failed** (P3, P6, P15); passed |
| those of the known bugs | | `1b3696b`, `3362a86` | 100 of 101 held on each, *C8* among them. *G8* **failed** for its two comment lines, as above. |

Not checked were P8, P35, P43, P50, P79, P85, and anything that needs `--timed`.

### The check on ddd9dbb

The whole check ran again, on sixteen cores of a machine with a load average of up to 160. The checker's six runs passed, and are in the table above. Seed 27202 shows P37 again.
The checker and *replay* found no lost write, wrong answer, stale snapshot or panic, and the checker no node over its budget. Each script ran once. Meanwhile a tester showed find 1 (P1), which this check does not aim at.

| script | what it does | result |
| --- | --- | --- |
| *replay* | Seeds 27211 to 27213. | passed, with 7,793 writes and 11,638 answers |
| *statuses* | Seed 27214. | passed, with 7,516 writes |
| those of the known bugs | | 100 of 101 held, *C8* among them. *G8* **failed** for its two comment lines, as above. |
| *twins* | A node is cut off and replaced, restarts behind the cut, and takes its place back. | passed for each of three nodes |
| *refusals*, *front* | See P43, P79 and P85. There were no faults. | passed |
| *writers* | 96 writers of 1,000 triples each, on three nodes of 128 MiB. | passed: 3,276 writes were acknowledged, and 14 got a 429 for memory |
| *A10b*, *lost logs*, *emptied*, *moved* | Notes, logs, manifests and folders are removed or moved. | passed in all eight cases |
| *created*, *starved writes* | Graph Store writes race with each other, and with deleters, loads and writers of new terms. | passed |
| *recovery after a start* | Two voters lose a write, all are started, and `hexad recover` must then ask for `--roll-back`. | Two cases passed. The third **failed**: with one note gone and one folder empty, [the write was dropped](../bugs/lost-log-that-a-start-hides.md) with only the general warning. ‡ It passed with `d3b6481`, which came after this check. |
| *undoing* | `recover --undo` on a machine without a voter, after retirements, and beside the damaged folder of a retired node. | The first two passed. The third **failed**, since it expects the command to go ahead. It changes nothing and names the folder, [as its fix intends](../bugs/undoing-and-retired-nodes.md). |
| *flipped spool* | One byte changes in the spool of a `PUT`, and then in that of an answer. | Its first form **could not be set up**: the `PUT` is now refused, which left nothing to query. A form that sends it again passed. |
| *two versions* | A zone of `1b3696b` is recovered by this build. | It **could not be set up**, since the old folder is now refused. That is the fix. |
| the other cases of the testers | The workbench, proxies, commands, `LOAD`, grouping and `SERVICE`. | passed |

Not checked were P35, the main job, large loads, and anything that needs `--timed`. Nothing after `ddd9dbb` was checked.

### Earlier runs

On the commits from `d23b7a9` to `2d26951`, 83 runs passed, and those below failed. Of the one-off scripts, the tests of A9, B3 and L1 showed their bugs on `41fd22b`, and *edges* and *shown* did on `a8c96f9`.
On `ea67435` a restart under bulk loads once took over 300 s (P59), and on `81be12b` and `2d26951` *slow* **failed** three times. *damage* and *files*, which harm the files of up to three folders and recover them, passed in 840 cases.

| commit | seed | faults | other clients | writes acknowledged | answers checked | peak MiB | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `81be12b` | 17006 | `disasters`, `recover-damaged` | `documents, rivals, graphs` | 24,778 | 19,142 | 85 | **failed**, by [a mistake in the checker](../replaced-tests.md#the-checkers-slow-copies-during-a-rebalance) |
| `a8c96f9` | 16001 | `recover`, `recover-lagging` ×2, and six kills, pauses and cuts | `rivals, releases, loads` | 8,837 | 8,850 | 67 | **failed**, since no large load committed across a fault |
| `a8c96f9` | 16002 | `disasters`, `requests` | `documents, rivals, graphs` | 36,996 | 28,971 | 86 | **failed**, by [a mistake in the checker](../replaced-tests.md#the-checkers-fork-on-a-node-without-a-vote) |
| `41fd22b` | 13004 | as below | as below | | | 157 | **failed**: four exports had not ended after 180 s (I2) |
| `41fd22b` | 14001 | six recoveries | `loads, releases` | 10,280 | 11,801 | 75 | **failed**, as 16001 did |
| `d6e5d0c` | 15006 | `grow`, `retire:leader`, `roll-back:leader-zone`, `hogs` ×3 | `graphs, loads, copies, timeouts, tokens` | 14,184 | 12,468 | 277 | **failed** (7) |
| `250f24e` | 3 | `last-copy:zone`, `fork:node`, `drill`, `damage-every-log`, `damage-every-replica`, `recover-in-error`, `requests` | `documents` | 2,035 | 1,512 | 89 | **failed** (6) |
| `250f24e` | 1007 | `disks` | | 35,783 | 26,857 | 169 | **failed** (5) |
| `250f24e` | 5006 | `disks`, `changes` | `graphs, loads, copies, timeouts, late-keys, tokens` | 59,554 | 53,249 | 454 | **failed** (7) |
| `250f24e` | 13004 | `outages`, `stranger:zone`, `revoke` | `graphs, loads, copies, timeouts, late-keys, tokens, rivals, releases, cycles, documents` | 17,102 | 13,926 | 243 | **failed** (5) |
| `250f24e` | 13004 | `outages`, `stranger:zone`, `revoke` | `graphs, loads, copies, timeouts, late-keys, tokens, rivals, releases, cycles, documents` | 41,833 | 33,012 | 282 | **failed** (7) |
| `250f24e` | 13006 | `namesake:zone`, `foreign`, `stranger:zone` | | 906 | 698 | 77 | **failed** (5) |
| `6a2633d` | 5006 | `disks`, `changes` | `graphs, loads, copies, timeouts, late-keys, tokens` | 66,683 | 57,857 | 190 | **failed** (5) |
| `6a2633d` | 12001 | `fork:node`, `fork:zone`, `fork:leader` | | 1,721 | 1,234 | 107 | **failed** (4) |
| `6a2633d` | 12001 | `fork:node`, `fork:zone`, `fork:leader` | | 127 | 181 | 60 | **failed** (4) |
| `7716429` | 10005 | `disks` | `graphs, loads, copies, tokens, documents` | 17,280 | 14,514 | 200 | **failed** (1) |
| `7716429` | 10006 | `takeovers`, `recover-damaged`, `empty-majority`, `recover` | `releases, rivals, tokens` | 5,500 | 4,236 | 117 | **failed** (3) |
| `7716429` | 11003 | `stormy-power-cut` ×5, `retire-power-cut`, `hostile-queries` | `documents, releases` | 1,571 | 1,366 | 84 | **failed** (2) |

In all of these, every answer was right. Of the numbered kinds, 3, 6 and 7 are faults of hexad's, and in 4 the checker was made to allow what hexad does. The others were mistakes of the checker's.

1. The checker shrank an empty disk to a size of 0, which means no limit and cannot be undone. It now leaves 1 KiB.
2. The checker had cut off the very node that `hexad cluster retire` asks. It now cuts off another zone.
3. **After a recovery all six nodes were `ready` while one zone held two of four votes.** That zone was cut off, and nothing was served for 180 s. This was H1, which `58c2d23` has fixed.
4. A node that stopped for its other history had first removed one run file, most likely an unfinished one, since a store clears those away when it is opened. `fork` now lets such files go if `hexad recover --report`
   finds the same in the folder as before. The next run failed because each report has a random number, which is now left out.
5. `foreign`, `stranger` and `namesake` made a folder somebody else's by editing `identity.json` alone. A node now rightly takes that for damage, and repairs it from `identity.copy`. So they remove the copy too,
   and `namesake` lets the other cluster write a new one. What they demand has not changed.
6. A node that stopped for its other history had first written `log/voter/synced` again, as a voter does when it opens its log. That is only a note, so no write is lost. But `fork` demands that no file changes,
   and so failed now and then. This and note 4 have since been [fixed](../bugs/files-of-another-history.md), and `fork` again lets no file go.
7. **Nodes went over their budget of 256 MiB.** On `250f24e`, seed 5006 reached 454 MiB during `hogs`, and in seed 13004 five nodes grew steadily, to 260 to 282 MiB after ten minutes.
   On `d6e5d0c` seed 15006 still reached 277 MiB. On `41fd22b` the first two kept the budget, and on `a8c96f9` so did the third.
   It is `HEXAD_TOKEN=any hexad-checker run --dir D --seed 15006 --faults grow,retire:leader,roll-back:leader-zone,hogs,hogs,hogs --rest-ms 80 --load-triples 900000 --also graphs,loads,copies,timeouts,tokens`.

## Earlier evidence for each promise

This is how each row stood before the checks from `e036312` on. It describes `51750b2`, unless it names another commit, and the numbers are seeds. The tables at the top take its place.

| # | verdict then | by what, and in which seeds |
| --- | --- | --- |
| P1 | held | `wipe`, `hard-case`, `recover`, `recover-alone`, `stormy-power-cut`: 17006, 18004. *shown*, *folders*. On `41fd22b`, *power*. |
| P2 | held | `recover-missed-load`: 17006, 18007. *B7*, for a load while zones join. |
| P3 | held | `wipe`, `roll-back`, `hard-case`, `cold-start`, `last-copy`, `stand-ins`: 18001, 18002, 18004. *images*, *folders*, *B3*. Not if [every member that answers is old](../bugs/b3-old-disks-of-former-voters.md). |
| P4 | held | `kill:all`, `fail-sync`, `storm`: 18004, 18005. On `41fd22b`, *power*, in which the file systems drop what was not synced. On `bfb194b`, *tangle*, which does that beside other faults. |
| P5 | held | `retire`, `retire-power-cut`, `stay-dead`: 18003, 18007. *B8*. |
| P6 | held | *A10*. |
| P7 | held | `replace`: 18002, 18008. *A7*. On `65e7d49`, seed 19004 **failed** by [a mistake in the checker](#the-check-on-65e7d49). |
| P8 | held on `bfb194b` | *twins*: 34 replacements, in each of which the old processes restarted behind the cut. |
| P9 | held | `unreadable`, `foreign`: 18003, 18006, 18012. |
| P10 | held | `fork`, `foreign`, `namesake`: 18001, 18006, 18008. *C15*. |
| P11 | held | `stranger`, `namesake`, `recover-damaged`, `fork`, `drill`: 17006, 18008, 18012. *folders*. |
| P12 | held | `found-again`: 18008. |
| P13 | given up | The command has been removed. `restart-without-zone` and `lose-half` show that the cluster waits, and loses nothing: 18008. |
| P14 | held | Every answer of every run. |
| P15 | ‡ **broken** by a recovery behind a cut | A zone that is recovered while the others still run [answers without their later writes](../bugs/recovered-voter-that-is-not-told.md) until it hears of them, which is what remains of L3. It held in every answer of every run, and in *shown*, *images* and *folders*. |
| P16 | held | The same. |
| P17 | held | The tickets of every run; `race-refusals`: 18004. *K4*, for a restore beside a writer. |
| P18 | held | Every write of every run. |
| P19 | held | Every write of every run. *shown*, *L1*. Not after `recover --roll-back` [with a damaged note](../bugs/l1-refused-write-returns.md). |
| P20 | held | Every write of every run. *C9*; *C8*, for a pause of eleven minutes. On `bfb194b`, *tangle*: 4,565 keys were used again, across power cuts and jumps of the clocks. |
| P21 | held | `rivals`: 18001, 18002. On `41fd22b`, *access*, with three tokens and a restart. On `bfb194b`, *tangle*, for another request with the same key. |
| P22 | held | `rivals`: 18001, 18002. On `bfb194b`, *tangle*. |
| P23 | held | `loads`, `documents`: 17006, 18001, 18005. On `185576c`, *missed loads*. |
| P24 | held | `releases`, `documents`: 18001, 18007. On `185576c`, *missed loads*. |
| P25 | held | *C9*. *clocks*: 33 jumps beside kills, pauses and cuts, of the monotonic clock forwards and of the wall clock both ways. On `bfb194b`, *tangle*. A wall clock that is [over a day behind](#the-check-on-bfb194b) can refuse new certificates. |
| P26 | held | Every answer of every run; `storm`, `stormy-split`, `cycles`: 18001, 18005. |
| P27 | held | *answers*: 7,011 random queries against Oxigraph while nodes failed, with expressions, aggregates, `CONSTRUCT`, the order of rows, and which blank nodes are the same. *pressure*, for sorts that spill. On `41fd22b`, 344 W3C tests over HTTP. |
| P28 | held | `graphs`: 17006, 18001. *answers*, *C1*. On `bfb194b`, *tangle*, with random requests that race on the same graphs. |
| P29 | held | `releases`: 18001, 18002. *E2*, *E5*. |
| P30 | held | `failing-service`: 18004. *C6*, *C7*. *answers*: 1,758 random queries with a real endpoint, which cut some of its answers off. |
| P31 | held on `bfb194b` | *terms*: random terms by `hexad load`, `PUT`, `LOAD` and `INSERT DATA`, in every compression, while faults overlap. TriG, and N-Quads but for a restore, were last tried on `41fd22b`, by *formats*. |
| P32 | held | `documents`: 17006, 18001. *D1* to *D3*. |
| P33 | held | `documents`: 17006, 18001. *D4* to *D6*. |
| P34 | held | `documents`: 17006, 18001. *C4*, *D7*. |
| P35 | not checked | It needs more than one machine. |
| P36 | held | `lose-shard`: 18003, 18005. |
| P37 | **broken** if the shard's nodes are half of the voters | `lose-shard`: 18012, and on `65e7d49` 19002 and 19016. The log stops too, and every query gets a 503. [The bug](../bugs/p37-six-nodes-and-a-lost-shard.md) is beyond a fix for writes on six nodes, and open for reads and for larger clusters whose replicas or votes have moved. On nine nodes or more it held for the shard with the fewest voters: 18003, 18007, and on `65e7d49` 19020. On `ba931b4`, seed 24002 shows the bug again. There it held in 24030 for nodes 1 to 3 of nine, which were half of the voters until `1fac608`. |
| P38 | held | Every answer of every run. |
| P39 | **broken** on `ba931b4`, by a disk that fails | *sick disks*: a node that cannot write its own spill [gives a 503](../bugs/p39-a-node-that-cannot-spill.md), although every shard is in reach. So did `bfb194b`. That is a 429 since `bfddff7`, which only the project's own test has checked. No run had a 500. *heavy*, *pressure*: no 503 without a fault. *one node*: none from a node that was spared. Not tried: whether each 503 had cause while a zone or more was lost. [A 503 for overload](../bugs/late-commit-as-outage.md), which a test once got, was fixed after `51750b2`. At `cadf456`, a node whose disk could not take an answer's spool gave a 503 too, which seed 1003 caught. [That is a 429 since `e8b2178`](../bugs/a-bad-disk-blames-the-query.md), as *sick disk* shows. |
| P40 | held in part | Seed 18009: each zone exported 1.5 million triples and the writes since. ‡ With ten million or more, in [seeds 5005 and 2003](checker.md#the-runs) on `a8c96f9` and `66ebc1f`, exports took 177 s at most. Seeds 1003 and 13004, which broke it earlier, were not repeated. |
| P41 | held | *edges*, which [broke it on `a8c96f9`](../bugs/stalled-body-delays-its-refusal.md). *D10*, *G2*, *H7*. |
| P42 | held | Every run. *pressure*: within 0.2 s, for queries, streams and updates. |
| P43 | held on `bfb194b` | *restores*: 18 such requests, while faults overlap. |
| P44 | held | `corrupt`, `corrupt-at-rest`, `corrupt-log`, `disk-storm`, `damage-every-replica`: 18002, 18006. |
| P45 | held | Memory every 10 ms in every run; `hogs`: 18001, 18004. *heavy*, *pressure*, *F4* to *F9*. |
| P46 | held | The same, and *F2*, *F3*, *F10*, *D9*, *E3*, *E12*, *K2*. |
| P47 | held | `flood`: 18002. *L4*. |
| P48 | held | Any exit or panic, in every run; `hostile-queries`: 18003, 18004. |
| P49 | held since `cadf456` | *spills*, *sick disk*: on `bfb194b` [a sound query got a 422](#the-check-on-bfb194b) if a node could not write its spool, or if something else filled a disk that it spilled to. They passed on `7e62cd0` and `ba931b4`. With sound disks it held in `hogs`: 18001, 18004, and in *F12*, *pressure* and *heavy*. |
| P50 | held | *pressure*: 96 writers of large updates. Each 429 was for memory. |
| P51 | held | `flood`: 18002. *D11*, *E4*, *E9*, *G8*. |
| P52 | held | *D12*. |
| P53 | ‡ **broken** on `a8c96f9`, `66ebc1f` and `51750b2` | [Seeds 5005 and 2003](checker.md#the-runs): reads stopped for up to 4.40 s. With `06527a1` and `a255e96`, those and 1003 kept the limit once each, at 1.58 s. On `2101ca3`, which has both, seed 5005 broke it again in 3 of 23 faults, at up to 4.69 s. With turns for the backlog of an outage, on a very busy machine, 5005 broke it in 7 of 23 faults and 1003 in one; 5005 then broke it in two more runs, at up to 4.24 s. On `1b3696b`, built with LTO, 5005 and 1003 passed once each, which shows no cure. [I1](../bugs/i1-fault-on-busy-cores.md) is open. |
| P54 | held | *G1*, *G11*. *one node*: of 19,000 requests to the other nodes, under a moderate load, none failed. |
| P55 | held | `lossy`, `mute`, `deafen`, `bridge`: 18005. *G4*, *G5*, for name servers. |
| P56 | held | `wipe`, `roll-back`, `hard-case`, `empty-majority`, `last-copy`, `stand-ins`: 18001, 18004, 18012. *images*, *folders*. The limit is that of P3. |
| P57 | held | Every fault of every run begins when all are `ready`. *G2*, *G7*, *H1*, *H10*. |
| P58 | given up | `cold-start` and `restart-in-outage` show that the cluster waits, and loses nothing: 18002, 18008. |
| P59 | held since `185576c` | `kill:all`: 18005. *shown*, *H5*, *missed loads*, *slow*. It failed once on `ea67435`, [perhaps for repeated copying](../bugs/copying-again-and-again.md), which `185576c` no longer does. |
| P60 | ‡ **broken** if most voters lose the ends of both log and note | The log then [waits for an operator](../bugs/most-voters-lose-both-ends.md), even if another voter has everything. It held in `corrupt`, `damage-every-log`, `damage-every-replica`, `damage-identity`: 17006, 18002. *A9*, *B10*. |
| P61 | ‡ **broken** if a full voter has been left behind | If writes have gone on without a voter whose disk is full, and the election needs it, [the loss of the leader stops reads](../bugs/voter-left-behind-on-a-full-disk.md) until there is room. That is what remains of L5. It held in `full-disk`, `disk-storm`: 18001, 18006, and in *L5* and *G9*. On `ba931b4` it held in 24003, 24030, *L5* and *G9*, none of which aims at that bug. An answer that needs a spool file on a full disk gets a 429. |
| P62 | **broken** on two voters | It held in `stay-dead`: 18001, 18007, and in *G7*. With one vote in each of two zones, [the dead voter keeps its vote](../bugs/p62-one-vote-in-each-of-two-zones.md), as *shown* found on `a8c96f9`. That is so in any cluster that is founded in two zones, and is beyond a fix for a log that counts majorities. |
| P63 | held | `grow`, `split`, `stormy-split`: 18001, 18005. On `41fd22b`, *growth*, in which no request or load may fail. On `bfb194b`, *planned changes*. |
| P64 | held | `retire`, `retire-power-cut`: 17006, 18003, 18007. *H2*. |
| P65 | held | `copies`: 18003. On `41fd22b`, *growth*. On `bfb194b`, *planned changes*. |
| P66 | held on `bfb194b` | *planned changes*: 248 restarts, some at a new address, beside splits and changes of copies. All addresses at once were last tried on `41fd22b`, by *rolling*. |
| P67 | held | *edges*, beside a frozen node. *E3*, *G3*, *G6*, *G8*. |
| P68 | ‡ held, since a later fix | [Two lost object sides while a hub spreads](../bugs/two-lost-object-sides-while-a-hub-spreads.md) were refused although the files held every write. With that fix, 16 of 17 such recoveries on real processes were exact, and one without any `log` folder was refused. It held in `recover`, `recover-lagging`, `recover-copying`, `recover-damaged`: 17006, 18002, 18003, and in *shown* and *folders*. A zone that has missed a load acknowledges nothing, and is refused. On `bfb194b` and `ba931b4` it held in *tangle*. Up to `bfb194b` [a dictionary run that was lost with its list](../bugs/lost-dictionary-run-and-its-list.md) broke it too. That case held on `ba931b4`, in a script that came with the fix. [A lost side beside a shard that lagged behind a load](../bugs/lost-side-and-a-lagging-shard.md) was refused until `31e0af9`, which has been tried only in simulations. |
| P69 | held | `recover-damaged`: 17006. *folders*. On `2d26951`, *damage* and *files*. |
| P70 | held | *B11*. *recovery*: 16 recoveries and 10 undoings were killed or got an error at a random system call, and were repeated. |
| P71 | held | `copies`: 18002, 18005. |
| P72 | held | `copies`: 18002, 18005. *C13*, *C14*; *K1*, for S3. |
| P73 | held | `copies`, `cut-copies`: 18002, 18004. |
| P74 | held | *K4*. *recovery*: 60 spoilt backups, and clusters with one triple. On `bfb194b`, *restores*. |
| P75 | held | `tokens`: 18002, 18008. *E6*, *E7*. |
| P76 | held | `revoke`: 18002. On `bfb194b`, *tangle*. |
| P77 | held | *E1* to *E5*, *E12*. |
| P78 | held | `stranger`: 18012. *access*: nine unsafe files, three strangers to a cluster with TLS, and pages of four origins in a browser. |
| P79 | held on `bfb194b` | *restores*: 18 ways out, by links, dots and redirects, each as `LOAD`, `SERVICE` and a context. |
| P80 | held | *E10*. |
| P81 | held | Every load of every run. *C10*, *H7*, *L1*. |
| P82 | held | *E6*, *E8*, *H6*. |
| P83 | held on `bfb194b` | *tangle*: 1.4 s at most, while faults overlap. |
| P84 | held | *edges*, which [broke it on `a8c96f9`](../bugs/errors-without-a-body.md). |
| P85 | held in part | *access*: `hexad demo`, `explain`, `/metrics` and curl. The other four clients are tried only by `tests/clients/run.sh`, which is not independent. |
| P86 | held | *H8*. *access*, in a browser: 13 awkward terms, and a query of another node that is listed and cancelled. |
