# The verdicts on the bugs of earlier versions

These are the bugs of 1e4bca27, worst first, as they stood at version 0.3.0. [The later verdicts](README.md) replace them. Each fix has a file here, with its cost and what it leaves open.
[Known issues](../../README.md#known-issues) describes the open ones, and [this list](open.md) names their tests, which are expected to fail. Most of those that have never been reproduced have none.

## Ended since 7c73128f

The tables further down give the state at 7c73128f. These rows replace theirs.

| bugs | how they ended |
| --- | --- |
| J21 | [One function stops the node, and nothing starts beside a reminder](J21-one-way-to-stop.md). |
| I21 | [Ready means reached](I21-ready-means-reached.md). |
| I22; J16 | [When a dump replaces another](../dumps-replace.md); [which backup a restore takes](../backup-choice.md). |
| X21, `SERVICE SILENT` | [Two rules, and `allow-loss`](../missing-sources.md). |
| X2 | [Only listed uses of `LANG` in a delete](../language-tags-in-deletes.md). |
| J22, pages by `BNODE` | [A `LIMIT` alone is a page](../every-limit-is-a-page.md). |
| R6 | From format 17 on, [only an insert stores a term or a value](R6-delete-stores-erased-text.md#the-fourth-design-built), except beyond three limits. |
| J49 | [A turn lasts while its sender tries again](J49-large-update-starves.md#the-second-fix-the-sender-says-that-it-is-still-trying), for up to 50 s. |
| J31, I26, I27; `@EN`, two spellings, `INF` | [One strict rule](J31-probe-gets-a-429.md), [codings](compressed-answer-of-a-service.md), and [no binding that may be respelled](../terms-sent-to-a-service.md). |
| all that was "in format 15" | [Nothing serves in it](../serving-only-from-format-16.md). |
| a lagging zone short of disk; the log's leads; seeds 54, 55 and 95 | [Entries go only behind the base](../discarding-only-behind-the-base.md). Three losses were reproduced. The seeds were [the test's fault](../replaced-tests.md). |
| the leads on recovery | All three were real: [a lost write](set-aside-voter-in-doubt.md), [a reused id](erased-id-is-used-again.md), [positions for commits](recovery-names-positions.md). |
| the workbench; VoID; search | [Once across a reload](workbench-sends-an-update-twice.md), but not across addresses; VoID covers every readable graph; [the exact name first](search-ties-different-names.md). |
| J7, J13, J18, J23, J30, J32, S13 | Decided: [the promises](../../docs/promises.md) and the page on history state them, and tests check that. |
| found by fresh seeds | A replaced process gave a 400. [An election took three turns](next-in-turn-lacks-entries-too.md). |

## 1. Confirmed data is lost

| bugs | state |
| --- | --- |
| V1, O11 to O14 | fixed from format 16 on. An order over plain HTTP needs `Hexad-Sent-After`. The simulation and the checker deliver late copies |
| U5, U1 | fixed |
| T9, T2 | fixed |
| T10 | fixed, except for parts that 0.2.0 wrote |
| J16 | fixed, except that an up-to-date copy that writes and backs up first is restored until the original has been refused |
| X1, J3, V5 | fixed |
| X21, X22 | fixed, also for [staging graphs](X21-staging-graph.md), except for [some sources that the guard does not follow](X21-last-finds.md) |
| J5, J12, J13, J14, J15 | fixed, except for J13 in an argument that was cut: tried, and not adopted |
| J29, O2, J79 | fixed |
| J1, U8, U7, U9, J11, J17, J7, J18 | J1, U8, U7, U9, J11 and J17 are fixed. J7 is open for a stalled disk: tried twice, and failed. J18 is partly fixed. Each has an expected failure |
| J8, J10, J19, J20, and J6's loss | checked by reading: the arguments hold, and J19 was fixed already. J8's window is 1 s, not 20. J20's loss of tags and history is fixed |

## 2. An answer is wrong

| bugs | state |
| --- | --- |
| U6, J6, J23, U4, T6, R5, S11 | fixed from format 16 on. Since J23's fix, a second recovery can count lower than the first; [no draw avoids that at today's odds](J23-copies-share-numbers.md) |
| X2 | fixed for comparisons and `SERVICE`. Of the other deletes, some now get a 400, and some still delete too much. For a tag that is joined, aggregated or concatenated: tried, and undone, since that fix deleted data |
| Q1, Z1, Z2, Q2, Q3 | fixed |
| J21, J25, J26 | fixed, with the limits in their files. J21 still shows now and then. J25 only from format 16 on |
| Q4, J22, J33 | Q4 and J33 are fixed. J22 is fixed unless the first page is costly to find; a fix for that was tried, and made `LIMIT 10` time out |
| S3, S13, J28, V3, R9 | S3, V3 and R9 are fixed, and S13 but for rules that are first seen after the purge. J28's remainder is not reproduced |
| W4 to W7, W15, W16 | fixed |
| J30 to J32, J100 | J30 and J32 are partly fixed; a further fix of J30 is undone, and `--lenient` now refuses some of J32's texts. J31 is fixed for a `SERVICE` that caps its rows, and open for other cuts and `LOAD`. J100 is not reproduced in eight runs, and its likeliest cause is fixed |

## 3. A door is open, or erased text stays

| bugs | state |
| --- | --- |
| S15 | fixed, from `hexad cluster upgrade` on |
| S19, S2, S5, S18, S20 | fixed, at a cost for limited tokens. S18 is open beside writes that the log has forgotten, and loads of over 1,024 graphs |
| S1, S21, S7, S8, J39, J42 | fixed |
| S12, J41, S6 | fixed |
| S4, S9, S14, S17 | fixed |
| J34, R4, R6, R7 | J34, R4 and R7 are fixed. R6 is partly fixed |
| J37, J43, J44 | J37 and J43 are fixed, and J44 for the machine's role. J44's open load is reproduced, and no fix was tried |

## 4. The cluster stops, hangs, or passes its memory

| bugs | state |
| --- | --- |
| R1, O3, R2 | fixed |
| Y3 (J45), J69, J57 | J57 is fixed. Y3 is fixed on one machine: [1,000 nodes with TLS held on 24 cores](../runs/last-checks-of-format-16.md), at 4 queries a second. J69 is partly fixed |
| Y1, Y2 | fixed |
| V4, J61, J62 | V4 and J62 are fixed. J61 is fixed for plans, and open for the growth with each election |
| T1 | fixed |
| O1, O18, O16, O17, O15, Z3, U2, U3, U10 | fixed |
| J47, R3, J49, V2, J58, R10, J46, J48, J50, J51 | J47, R3, V2, J58, R10 and J48 are fixed, and J49 partly. Of J51 only the 503 is. J50 is reproduced. J46 is unsettled |
| S16, R11 | fixed. Of R11 only the mechanisms are tested |
| J52 to J55, J59, J60 | J52 is fixed from format 16 on. J53, J59 and J60 are partly fixed. J54 and J55: tried, and not adopted |

## 5. Other promises are broken

| bugs | state |
| --- | --- |
| J65 to J68, J70 to J77 | J65: tried, and failed. Seeds 5005 and 2003 each ran once and failed, and 1003 was not run. J77 is partly fixed. The others are not begun |
| T3, T11, Z10, Z9, Z4, T4, T8 | fixed |
| X6 to X9, Z5 to Z8, S10 | fixed, except for S10 in a form of over 16 KiB |
| W8 to W14, W17 to W20 | fixed; W9 only partly |
| J78, J80 to J82 | J78 is fixed, J82 mostly, and J81 partly. J80 is reproduced |
| J83 to J95, J109 | J84 and J109 are fixed; the graph's shape passed once, outside CI. J88, J90 and J91 are [judged and restored](../replaced-tests.md), and J94 partly. J86, J87 and J93 are [not reproduced](tests-on-busy-cores.md). The others are not begun |
| J96 to J99, J101 to J108 | [J101 is explained, and J96, J98, J102 and J107 are not reproduced](J96-to-J108-leads.md) in short runs. J99 is unsettled. J103 to J106 and J108 are not begun |

## Found since

| found by the independent test of | bug | state |
| --- | --- | --- |
| the core | A keyed write that got a 400 or a 412 commits later under its key. | fixed |
| the core | `INSERT … WHERE` with `[]` in its template gets a 422 at middling sizes. | fixed |
| clients | A join of two `SERVICE`s loses the rows with an invalid term. | fixed |
| clients | `SERVICE` ignores the charset of XML. A revert ignores `If-Match`. `/changes` ignores `stream=true`. | fixed |
| clients | A keyed `POST /store` that is repeated after its key has expired merges into the first graph. | fixed |
| the operator's tools | `hexad dump x.ttl` writes N-Quads. `restore --no-data` ignores a wrong `--at`. | fixed |
| the operator's tools | A restore that fails has renumbered every commit. After one that succeeds, `hexad log` lists the earlier commits. | fixed |
| the operator's tools | A recovery that rebuilds one side of a replica drops untagged history without a flag. | it now needs `--roll-back`. The history is not rebuilt |
| the operator's tools | The revert of a very large `DROP` gets a 422. Full disks allow no dump or backup. | fixed, except for backups by files |
| the fixes of guards and backups | Five more ways for an empty source to cost a graph, a needless 400, and four ways for a wrong or partial backup to count. | fixed, but for the remainders of J16 and X21 |
| the fix of late copies | A sending was dated too late, a 204 came from one zone, and an order was sent again. | fixed |
| the fixes of access | An update whose body arrives after its token's revocation still reads. `cluster up` overwrites `peers.key`. Two messages about that key mislead. | fixed |
| the fixes of access | Since the fix of S19, a limited token's selective joins can time out. | partly fixed |
| the fixes of recovery and purge | R2 without a tag: drops, splits, an election and one `PUT` stop all reads. | fixed |
| the fixes of cold starts | U7 remained twice: `plan.rs` ignores `shown` unless it is beyond the log's end, and `SetAside` never reads `shown-commits`. | fixed |
| the fixes of cold starts | New with Z3's fix: root cannot recover its own cluster in another user's folder, or read a private `--log-from`. `owner.rs` should go by the identity file. | fixed |
| the fixes of answers | Doubled rows, a `REGEX` that matched every tag, and lost rows of a `SERVICE`, all from X2's fix. New guards hid four assertions of tests. | fixed |
| the fixes of answers | A removal that was sent twice cannot be reverted. `--replace` passes over `release-42-genes.txt` if its first line is bad. | fixed |
| the fixes of commit numbers | An old copy draws higher numbers, makes the latest backup, and locks the original out. Refuse when `last` falls in a gap before a drawn jump. | fixed |
| the fixes of commit numbers | New with S3's fix: `more_graphs` tells of hidden names. Deliver all of `write.clears` once the note has overflowed. Also a needless 400, and a second recovery that counts lower. | fixed |
| CI | An outage's backlog held new queries up. | fixed |
| CI | A cluster that gained its second zone went by way of one voter. A half-removed folder held a purge up for good. An original stopped its undone copy. | fixed |
| CI | A new node took over 90 s to copy its shards at 2 KiB/s. | [partly fixed](copies-from-one-lender.md). The seed still failed, and has since been redrawn |
| the core | A refusal was forgotten after many others, or a recovery, and its repeat was applied. `recover` took empty folders for busy ones. | fixed |
| clients | A streamed patch held up reverts, and outlived its token. `SERVICE` lost rows of Virtuoso, and ignored the charset of JSON. | fixed |
| the operator's tools | A rolled-back cluster made the latest backup. In a mixed cluster, a search in kana was wrong, and a committed write's repeat got a 400. | fixed; the last for `/sparql` only |
| the operator's tools | `recover --undo` took `cluster upgrade` back in silence. | it now says so, and needs the flag |
| the loosened tests | [Queries get a 429 before a second has passed](refused-before-a-second.md). | tried, and failed |
| the fix of refusals | A committed write was called refused. An expired JWT's 403 was kept. | fixed. Format 15 keeps no refusals |
| the fix of staging graphs | A copy to itself lost a graph, and sound updates were refused. | that fix is undone |
| the fix of staging graphs | A `DELETE WHERE` and an `INSERT … WHERE` from a missing graph empty a graph. | fixed |
| the fixes of backups and keys | Overlapping backups filled a skipped number. A new parent folder stayed. A keyed `POST` waited behind mirrors. | fixed |
| the third fix of X2 | Three clean-ups deleted too much, a `SERVICE` lost rows, and look-ups timed out. | that fix is undone |
| the fixes of pages and search | A status told of hidden IRIs. Pages and a keyed repeat broke across an upgrade. Lucene forms were read as words. | fixed, except for unusual fields in capitals |
| the fixes of `SERVICE` | Since each spelling has its own request, a join with blank nodes loses rows at an endpoint that cuts answers. | fixed |
| the second fixes of backups | Since 0c5cfe56, a slow backup outranks a later one by the command of 0.2.0. Keep the first number unless a later entry names this cluster. | fixed for two backups. For three: tried, and undone |
| the fix of J49 | `Claim::is_of` takes a writer that reads the same pattern for the turn's owner. New: writers that are held back fill a small node's memory for requests. | fixed |
| the fixes of recovery | Growth stuck under an old leader. A write applied twice behind a proxy. J21's old script still failed. | fixed |
| the fixes of access | Upgrades at once gave out different keys. | fixed |
| the fixes of access | `hexad certificates` refuses an authority with two DCs or OUs. | fixed |
| the operator's tools | [Before the upgrade, both epochs of a recovery acknowledged writes](recovery-with-different-keys.md) if their keys differed. | fixed. A recovered side that is upgraded still cannot hear of later writes: tried, and not adopted |
| the operator's tools | An order that stood gave exit 1. A restore stopped at its own abort. | fixed |
| the core | A keyed write of eleven minutes never committed. A broken body denied a commit. A form's timeout gave a false 504. The revert of no write said "Committed". | fixed |
| clients | A search missed katakana in a compound. `REGEX` and `IN` missed `en-GB`. | the first is fixed, and the second partly |
| the fixes of large updates | One that works long before its first change gets no turn. One that has shrunk waits for its own. | not begun |
| the fixes of the log | A full disk ended a replica's copy of itself, and its zone recovered nothing. | fixed at the second attempt |
| the fixes of the log | Reads stop if two voters' notes give I/O errors, or are torn on full disks. | fixed |
| fresh seeds | [A founder on a full disk counts as one that lost its log](founder-on-a-full-disk.md). | fixed |
| the fixes of recovery | New: a rebuilt side needed too much room, two recoveries after an undo shared numbers, and an old `last-synced` hid damage. A revert got a false 409, and a revoked token came back. | fixed, but the revert's fix is undone |
| the fixes of purge | New: a recovered old disk lost a hub's rows. A large update told of hidden terms, and conflicted with itself. A streamed patch got a 422. | fixed |
| the second fix of X21 | New: two ways round the guard, and needless 400s. An update with a hole committed its `DROP`. Seven more spellings of a copy. | fixed |
| the fixes of answers | The filter for `INF` broke sound joins, and `SUM` disagreed with `+`. | both fixes are undone |
| CI | [Slow voters held an election](election-after-a-slow-spell.md). | one of two causes is fixed |
| CI | Seed 52 of `bulk_loads_reach_all_copies` passed its 90 s on 56b41e4a: a zone's four nodes all copied from the same few lenders. | lenders are now dealt out. That also redraws the seed |
| the fixes of connections and keys | Behind a TCP proxy, a node stays away for 8 s after a cut. A long keyed upload gets a 504 although its twin has committed. | the first is fixed, and the second not begun |
| the third fix of X21 | [New: two ways round the guard, and needless 400s](remainders-of-the-second-fixes.md). | the two ways are closed. A fix of the 400s let losses through, and is undone |
| the second fixes of purge and `SERVICE` | [New: a damaged old disk cannot be recovered, a 409 and a 422](remainders-of-the-second-fixes.md). | the 422 is fixed, and so is the recovery unless all three of the object's orderings are lost. A fix of the 409 is undone |
| CI | [A revert timed out once](revert-timed-out-in-ci.md). | not reproduced but with slowed syncs. The test now keeps its files in memory |
| CI | [A test read the folder of a node that had not yet stopped](pause-returns-too-early.md). | fixed by reading |
| the core | The refused revert of an idle commit unblocked earlier reverts. | fixed |
| clients | [Pages over two `SERVICE`s' blank nodes lost rows](pages-of-remote-blank-nodes.md). A search after another predicate of its list found nothing. | fixed |
| the fix of J31 | New: [`SILENT` hid a cap, and a clean-up deleted everything](silent-service-at-its-cap.md). The probe uses up a rate limit. An `ASK` over a capped answer gets a 400. | fixed; fixed for updates that remove, unless the endpoint looks dead; three designs were weighed, and none built |
| the fix of J43 | New: Qt programs and QGIS got a 403. | fixed |
| the fix of J17 | Another node's full disk raised a zone's base. [A set-aside folder lost a load's files](set-aside-folder-needs-a-loads-files.md). | fixed, also for shards that have moved since |
| the fixes of the log's notes | New: a crash passed for a lost note, a voter was never rebuilt, a sound folder was refused, and [one full disk stopped reads](lone-copy-on-a-full-disk.md). | fixed |
| the fixes of the log's notes | [A disk that was full since a recovery forgot what it showed](full-disk-since-a-recovery.md). [A torn segment on a full disk stops reads](torn-segment-on-a-full-disk.md). | fixed; not begun |
| the fix for forked copies | New: a shared number hid a backup. Copies that finished at once went unseen. | that part is undone; fixed |
| the second fixes of answers and backups | New: `SILENT` hid a 429 that the probe had caused, and a URL switched the guard of tags off. An idle copy's backup could win a race. | fixed; see the rows below |
| the second fixes of answers and backups | [Pages that are ordered by `BNODE(…)` miss rows](pages-ordered-by-new-blank-nodes.md). | partly fixed |
| the fourth fix of X21 | [New: three ways round the guard, and three needless 400s](X21-replaced-or-rewritten.md). Large graphs passed it. | fixed, except for two of the 400s |
| the fifth fix of X21 | [New: a way round the guard, and five needless 400s. More spellings](X21-last-finds.md). | the new way is closed, and some of the spellings and 400s |
| CI | [A test paused a node while its launcher ended](paused-node-hung-up.md). | the test is replaced, and that was checked independently |
| the core | [A Raft snapshot dropped entries that a lagging zone needed](raft-snapshot-drops-a-zones-entries.md). | fixed from format 16 on, unless the disk is short |
| the core | [A retired replica erased too early](J17-retired-replica-erases-early.md). [A moved shard lost a load's files, and aborted loads kept theirs](set-aside-folder-needs-a-loads-files.md). | fixed |
| the core | [A voter out of inodes could not start](voter-out-of-inodes.md). | fixed, except for two nearby stops on full disks |
| the fixes of the log's notes | [A roll-back from one full voter revived a refused write](lone-copy-on-a-full-disk.md). | fixed |
| the operator's tools | [A copy that ended early](J16-copy-ends-before-its-note.md), or [had been restored into](J16-restored-copy-backs-up.md), made the latest backup. | fixed, except for restores by older commands or with an unknown outcome |
| the operator's tools | [The last zone kept a damaged replica](last-zone-keeps-a-damaged-replica.md). [A new voter held a purge up for good](new-voter-holds-up-a-purge.md). | fixed; the first from format 16 on |
| clients | [Pages over a `SERVICE`'s blank nodes differed between nodes](pages-of-remote-blank-nodes.md). [`DELETE WHERE` dropped an empty `GRAPH` block](delete-where-with-an-empty-graph-block.md). [A piece of a URL switched the guard of tags off](X2-piece-of-a-url.md). | fixed; the last only if it has a slash |
| clients | [A 429 to the probe let a cut answer count as whole](J31-probe-gets-a-429.md). | fixed for updates that remove, from format 16 on |
| clients | [A first page of few subjects does not fit the later ones](J22-first-page-of-few-subjects.md). | tried, and failed |
| the sixth fix of X21 | [New: three ways round the guard, a slow guard, and needless 400s](X21-last-finds.md). | fixed or taken back, except for some 400s |
| the seventh fix of X21 | [New: more ways round the guard, a slow guard beside many failed loads, and needless 400s](X21-last-finds.md). | the commonest way and the slowness are fixed. A late `VALUES` or `BIND`, a filter over `USING NAMED`, and the 400s are not begun |
| the fix of `SERVICE SILENT` | [A failed TLS handshake counted as a dead host. New: 400s for a dead host, and for removals of nothing](silent-service-at-its-cap.md). | the first is fixed. A fix of the second let a loss through, and is undone. The third is not begun |
| the fixes of disks and guards | New: [voters out of inodes stopped writes](most-voters-out-of-inodes.md), and [`--lenient` refused a file of links](lenient-refuses-a-file-of-links.md). | fixed |
| the fixes of disks and guards | [The log takes the room for a shard's copy](replaced-segments-take-a-copys-room.md), more often since replaced segments are kept. [More texts switch the guard of tags off. New: a needless 400](X2-piece-of-a-url.md). | tried twice, and failed; tried, and undone |
| the second fixes of S13 and J16 | [A JWT that read before the first named graph misses commits](S13-purge-empties-a-tokens-log.md). [An old image is refused after `restore --at`](J16-restored-copy-backs-up.md). | not begun |
| the last fixes | New: [voters that had lacked inodes could not start again](most-voters-out-of-inodes.md). | fixed by undoing a line, which no independent test has tried |
| the last fixes | [A dead proxy makes a `SERVICE` look down](silent-service-at-its-cap.md). [An idle `DELETE` passes for a clear](X21-last-finds.md). | not begun |
| CI | [J21 again: a recovered voter that died as it was told answered without the later write](J21-voter-that-cannot-write-its-note.md). | open, and no fix was tried. Its script is unchanged, but no longer has to pass |
| the fix of the last zone | [A damaged log is not checked. New: a restart at the end pauses writes](last-zone-keeps-a-damaged-replica.md). | not begun |
| the fixes of T4, S13 and J16 | New: a repeated restore lost its bands, a JWT's read kept bands out, and restored marks showed hidden commits. Two more ways for a copy to make the latest backup. | fixed |

## Leads

- **By reading:** one silent replica delays a full disk's relief. A waiting retired replica may keep later loads' files. A quota may stop a voter as a lack of inodes did.
- **By reading:** a slow body whose key was just refused gets a 504.
- After a purge, a node with an empty disk answers 503 while it copies.
- Virtuoso answers `true` and `7.25e0` as other terms, which do not join ours. The manual says to compare them by value.
- Writes now stall if a voter has no file descriptors left. `hexad certificates` cannot parse an Ed25519 authority with a multi-valued name.
- The errors of a contested recovery still give positions in the log as commits. One run stalled for two minutes after a zone was killed during a split.
- `scripts/many-loaders` miscounts commits across an election. `cluster up --nodes` counts retired machines when it chooses a zone.
- On cores that were five to ten times overloaded, the `COPY` of ten million triples passed its 60 s (J50), and six tests of `algebra`, `hostile_queries` and `memory` failed after a minute or more. Those of the last two now have 600 s.

None of these leads loses data. Only Virtuoso's spellings can cost rows, in a join with that endpoint.
