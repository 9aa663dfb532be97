# The verdict on each bug

These are the bugs of version 0.3.0 (14e1b461). The [README](../../README.md#known-issues) describes the open ones for users, and [open.md](open.md) names their tests. [Earlier versions' bugs](earlier-verdicts.md) have a list of their own.

A verdict is one of: fixed, partly fixed, tried and failed, not reproduced, breaks no promise, no fix possible, and not begun. It speaks only of the work since that version. So "not begun" can stand beside a file that tells of an earlier attempt.

Independent tests found the bugs of the first five tables. Those with `KN` were known before.

## Lost data and wrong answers

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| DK4, DK5, DK6 | A failed read let a recovery drop a write, or give ids out twice. | fixed | [DK4-what-could-not-be-read](DK4-what-could-not-be-read.md) |
| DK1, OP1 | The loader trusted changed temporary files, and a dump deleted an edited one. | fixed | [DK1-temporary-files-have-no-checksum](DK1-temporary-files-have-no-checksum.md) |
| OS1, OS2, I27v | Values that are sent to a `SERVICE` lose or invent rows, and `SERVICE SILENT` passes over a rate limit by 503. | not begun | |
| CL1, CL2, CL7, CN1 | A delete against a missing or unreadable source empties a graph. | not begun | |
| US1, US9, RC3, CL3 | With `infer`, paths lost or gained rows, and `ADD` stored nothing. | fixed | [US1-paths-from-inferred-classes](US1-paths-from-inferred-classes.md) |
| US8, OS9 | Updates and `/mcp` inferred nothing without a word. | fixed | [KN31-axioms-in-a-graph-that-nobody-chose](KN31-axioms-in-a-graph-that-nobody-chose.md) |
| US2, US3, US10, US11, OS3, AC7 | Data that was not checked conformed, and a stored predicate broke the schema. | fixed | [US2-unchecked-data-conforms](US2-unchecked-data-conforms.md) |
| US4, US5, US6, US7, US12, OS4, OS5, OS6, OS7 | Tables loaded with wrong or missing cells, and a frame could not be read. | fixed | [US4-tables-load-wrong-cells](US4-tables-load-wrong-cells.md) |
| J21w | A recovered voter forgot that it had been told of later writes. | fixed | [J21w-old-nodes-keep-telling](J21w-old-nodes-keep-telling.md) |
| CO1 | After a pause, a query gave one term two ids. | fixed | [CO1-term-gets-two-ids](CO1-term-gets-two-ids.md) |
| EN1, EN4 | Pages lost and repeated groups. | fixed | [EN1-aggregates-depend-on-arrival](EN1-aggregates-depend-on-arrival.md) |
| WB1, WB2, WB3, WB4, WB5, WB6, WB7, WB8, WB9 | The workbench sent another tab's settings, applied an update twice, and had smaller faults. | fixed | [WB1-toolbar-of-another-tab](WB1-toolbar-of-another-tab.md) |
| EN2, CL5 | A search missed texts that each of its names finds. | fixed | [EN2-two-names-in-one-search](EN2-two-names-in-one-search.md) |
| no id | `TIMETZ` lost its zone, and two list columns were crossed. | fixed | [US4-tables-load-wrong-cells](US4-tables-load-wrong-cells.md) |
| no id | Shapes with relative IRIs missed their targets. | fixed | [US2-unchecked-data-conforms](US2-unchecked-data-conforms.md) |
| no id | Joins at rdflib had too few rows. | not begun | |

## Leaks, erasure and the audit

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| QP2, AC1, AC13 | A star file and a spooled answer outlasted a purge. | fixed | |
| AC15 | Blank nodes' labels counted those in hidden graphs. | fixed | [AC15-labels-count-hidden-nodes](AC15-labels-count-hidden-nodes.md) |
| AC8, AC9 | Credentials go to the wrong entry, or into an error. | not begun | |
| OP5 | Protected data becomes public in two restores. | not begun | |
| OR1 | Undoing a recovery on several machines revives a revoked token. | not begun | |
| AC2, AC3, AC6, AC10, AC14 | A request left no record, or one without its graphs. | fixed | [AC14-audit-goes-by-status](AC14-audit-goes-by-status.md) |
| AC5, AC11, AC12, AC17 | The audit lost records. | fixed | [AC11-audit-loses-records](AC11-audit-loses-records.md) |
| AC4, AC18, DK2, OP2, OP3 | `hexad audit` called a list with gaps complete, and had two smaller faults. | fixed | [AC4-audit-hides-its-gaps](AC4-audit-hides-its-gaps.md) |
| LM8, AC16 | One reader filled a disk with records, and the node said that it was ready. | fixed | [LM8-one-reader-fills-the-disk](LM8-one-reader-fills-the-disk.md) |
| no id | A stream went on after its token was revoked. | fixed | [answer-outlasts-its-token](answer-outlasts-its-token.md) |
| no id | A read token had a node fetch contexts through `/shacl`. | fixed | [US2-unchecked-data-conforms](US2-unchecked-data-conforms.md) |

## One request or one fault harms a node

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| LM1, LM2, LM3, LM6, LM10 | Shapes, axioms and the schema passed their bounds of memory and time. | fixed | [LM1-shapes-and-axioms-pass-their-bounds](LM1-shapes-and-axioms-pass-their-bounds.md) |
| LM7 | Lists in Parquet passed the loader's memory. | fixed | [US4-tables-load-wrong-cells](US4-tables-load-wrong-cells.md) |
| DK3, DK7 | One unreadable file kept a restarted cluster down. | fixed | [DK7-one-file-keeps-a-cluster-down](DK7-one-file-keeps-a-cluster-down.md) |
| PL5 | A node that restarts amid a copy refuses every request. | not begun | |
| RC4 | A cancelled query makes a task panic. | not begun | |

## At the limits

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| PL1, PL2, PL8, PL9 | Copies and merges in progress split or move shards. | not begun | |
| PL3, PL6, PL7 | Extra replicas and star files hold up purges and fail loads. | not begun | |
| LM4 | Extra replicas are begun and given up again and again. | not begun | |
| PL4, LM5, QP1 | Star files never finish at size, and take too much room. They are now off by default. | partly fixed | [star-files](../star-files.md) |
| LM9 | A wide cluster times out in place of refusing. | not begun | [open](open.md) |
| PK1 | Writes stop for 3.5 s while a node waits for a lost lender. | not begun | [open](open.md) |
| PK2 | Reads stop for seconds on full cores. | not begun | [open](open.md) |

## Other promises

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| WL1, WL2, WL3 | Updates get needless 409s. | not begun | [open](open.md) |
| RC1 | A large update that runs out of time gets a 503. | not begun | [open](open.md) |
| RC2 | A write of version 0.2.0 with a hub cannot be reverted. | not begun | [open](open.md) |
| EN3 | A `LIMIT` turns a seek into a timeout. | not begun | [open](open.md) |
| CL4 | A search for a long list of names gets a 400. | not begun | [EN2-two-names-in-one-search](EN2-two-names-in-one-search.md) |
| OP4 | A restore asks for `--at` after an upgrade from 0.2.0. | not begun | [open](open.md) |
| CL6, I25v, I28v, I32v | A dump's name, a bucket's certificate, a JWT's algorithm and a pointer of Git LFS get a poor error or none. | not begun | [open](open.md) |
| OS8 | `/mcp` agreed to a version whose batches it refused. | fixed | [OS8-mcp-version-with-batches](OS8-mcp-version-with-batches.md) |
| OS10 | `service_credentials` cannot sign in where Digest is asked for. | not begun | |
| CN2, CN4 | A JWT gets a misleading 403, or a needless 401. | not begun | [open](open.md) |
| CN3 | `find` of `/mcp` counts texts, and not resources. | not begun | [open](open.md) |
| OR2, OR3 | `recover` overlooks waiting nodes, and `--without-absent` does not pass a dead voter. | not begun | [open](open.md) |

## Known: it loses data

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| KN1 | Every disk that had a write comes back old, and the write is gone. | not begun | [J6-old-disks-lose-a-write](J6-old-disks-lose-a-write.md) |
| KN2 | A write is cut off all its logs without a trace. | not begun | [cuts-that-leave-no-trace](cuts-that-leave-no-trace.md) |
| KN3 | A node with a stalled disk forgets a commit that it showed. | not begun | [J7-members-forget-what-they-showed](J7-members-forget-what-they-showed.md) |
| KN4 | So does one with a full disk, or without both of its notes. | not begun | [J7-members-forget-what-they-showed](J7-members-forget-what-they-showed.md) |
| KN5 | Old folders are a majority by themselves. | not begun | [J10-old-folders-are-a-majority](J10-old-folders-are-a-majority.md) |
| KN6 | A zone that is recovered beside live ones leaves their writes out for good. | not begun | [recovered-voter-that-is-not-told](recovered-voter-that-is-not-told.md) |
| KN7 | A recovery takes old copies of disks for current ones. | not begun | [m4-recovery-of-a-zone-that-lagged](m4-recovery-of-a-zone-that-lagged.md) |
| KN8 | A removed replica counts for writes for a second. | not begun | [U9-dead-nodes-count-for-writes](U9-dead-nodes-count-for-writes.md) |
| KN9 | A file that ends between two statements is loaded as whole. | not begun | [writer-that-cannot-be-seen](writer-that-cannot-be-seen.md) |
| KN10 | The source of a `LOAD` cuts its answer and ends it properly. | not begun | [J31-source-that-cuts-its-answer](J31-source-that-cuts-its-answer.md) |
| KN11 | An update in an argument is cut between two operations. | not begun | [J13-cut-pipe-commits-its-drop](J13-cut-pipe-commits-its-drop.md) |
| KN12 | A CSV file is cut within its last column. | not begun | [tables-in](../tables-in.md) |
| KN13 | Damaged Parquet loads wrong values. hexad's own files now have a checksum. | partly fixed | [DK1-temporary-files-have-no-checksum](DK1-temporary-files-have-no-checksum.md) |
| KN14 | `INT96` timestamps lost their nanoseconds. | fixed | [US4-tables-load-wrong-cells](US4-tables-load-wrong-cells.md) |
| KN15 | A restore takes the backup of a cluster's copy. | not begun | [backup-choice](../backup-choice.md) |
| KN16 | A dump of a nearly emptied cluster replaces the last good one. | not begun | [dumps-replace](../dumps-replace.md) |
| KN17 | A killed dump leaves the earlier one under another name. | not begun | [dumps-replace](../dumps-replace.md) |
| KN18 | The rules on missing sources let some accidents through. | not begun | [needless-refusals](../runs/needless-refusals.md) |
| KN19 | A delete that compares a language tag in capitals removes too much. | not begun | [language-tags-in-deletes](../language-tags-in-deletes.md) |
| KN20 | JSON-LD drops unmapped keys with only a warning. | not begun | [json-ld-whole](../json-ld-whole.md) |
| KN21 | The audit's records had one copy. Only a lost disk's last moment still has no other. | partly fixed | [AC11-audit-loses-records](AC11-audit-loses-records.md) |
| KN22 | A local cluster keeps all its zones on one disk. | not begun | |
| KN156 | A folder of another history with one write joins, and loses it. | not begun | |
| KN157 | A zone whose dictionary has lost terms cannot be recovered alone. | not begun | |
| KN158 | `allow-loss` turns off both rules on missing sources. | not begun | [missing-sources](../missing-sources.md) |

## Known: it gives a wrong answer

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| KN23 | A zone that is recovered beside live ones answers without their writes. A voter that is told now stops at once. | partly fixed | [J21w-old-nodes-keep-telling](J21w-old-nodes-keep-telling.md) |
| KN24 | `--roll-back` brings back a refused write. | not begun | [J25-torn-note-brings-back-a-refused-write](J25-torn-note-brings-back-a-refused-write.md) |
| KN25 | A keyed write applies twice in a restored cluster. | not begun | [backup-choice](../backup-choice.md) |
| KN26 | The workbench applies an update twice at another address. | not begun | [workbench-sends-an-update-twice](workbench-sends-an-update-twice.md) |
| KN27 | A proxy repeats a write that has no key. | not begun | [defaults](../defaults.md) |
| KN28 | A join at Virtuoso loses rows with booleans and doubles. | not begun | [earlier-verdicts](earlier-verdicts.md) |
| KN29 | `service_tags` misses labels whose tag has another case. | not begun | [terms-sent-to-a-service](../terms-sent-to-a-service.md) |
| KN30 | A `SERVICE` that cuts its answer by time or bytes is taken for whole. | not begun | [J31-source-that-cuts-its-answer](J31-source-that-cuts-its-answer.md) |
| KN31 | `infer` gave fewer rows if the ontology was in a named graph. | fixed | [KN31-axioms-in-a-graph-that-nobody-chose](KN31-axioms-in-a-graph-that-nobody-chose.md) |
| KN32 | Some axioms are ignored. | not begun | [reasoning](../reasoning.md) |
| KN33 | A restriction's edge comes once for every graph. | not begun | [reasoning](../reasoning.md) |
| KN34 | A tag from `LANG` misses its spelling with capitals. | not begun | [x2-language-tags](x2-language-tags.md) |
| KN35 | A computed name of another store's special graph is read as an ordinary one. | not begun | [J30-J32-J100-taken-in-silence](J30-J32-J100-taken-in-silence.md) |
| KN36 | An error page that is valid RDF/XML is stored. | not begun | [J32-bad-input-is-stored](J32-bad-input-is-stored.md) |
| KN37 | A search reads `GENE:abc` as two words. | not begun | [q1-lucene-syntax](q1-lucene-syntax.md) |
| KN38 | An old search index misses a word across a cut. | not begun | [search-cuts-long-words](search-cuts-long-words.md) |
| KN39 | Before format 17, a search finds only the typed spelling. | not begun | [names](../names.md) |
| KN40 | Pages do not fit together across an upgrade or a write. | not begun | [every-limit-is-a-page](../every-limit-is-a-page.md) |
| KN41 | JSON-LD differs from two other processors in a few cases. | not begun | [json-ld-whole](../json-ld-whole.md) |
| KN42 | The schema of a large store comes from a sample. | not begun | [schema](../schema.md) |
| KN43 | A streamed answer that fails has sent its 200. | not begun | |
| KN44 | A limited token's `hexad log` can lack commits. | not begun | [J28-recovery-loses-a-list-of-graphs](J28-recovery-loses-a-list-of-graphs.md) |
| KN45 | A second recovery can count lower than the first. | not begun | [J23-copies-share-numbers](J23-copies-share-numbers.md) |
| KN46 | `hexad recover` can name a wrong commit number. | not begun | [recovery-names-positions](recovery-names-positions.md) |
| KN159 | Invalid bytes from a `SERVICE` are stored as U+FFFD. | not begun | |

## Known: leaks

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| KN47 | A large update stores erased text again. | not begun | [R6-delete-stores-erased-text](R6-delete-stores-erased-text.md) |
| KN48 | A limited token gets a 409 for hidden writes. | not begun | [S18-conflicts-with-hidden-writes](S18-conflicts-with-hidden-writes.md) |
| KN49 | The time of `infer` shows a hidden write of axioms. | not begun | [reasoning](../reasoning.md) |
| KN50 | Hidden graphs show in commit numbers, times and memory. | not begun | [S19-order-of-joins](S19-order-of-joins.md) |
| KN51 | The order of rows with new blank nodes follows hidden data. | not begun | [S19-order-of-joins](S19-order-of-joins.md) |
| KN52 | A large update's turn holds up other writers. | not begun | [J49-large-update-starves](J49-large-update-starves.md) |
| KN53 | A slow load holds up purges and splits. | not begun | |
| KN54 | A purge leaves hashes, and does not reach backups. | not begun | [R7-number-that-was-a-hub](R7-number-that-was-a-hub.md) |
| KN55 | A time without the audit was called complete. | fixed | [AC4-audit-hides-its-gaps](AC4-audit-hides-its-gaps.md) |
| KN56 | The upgrade from format 15 sends `peers.key` in clear. | not begun | [serving-only-from-format-16](../serving-only-from-format-16.md) |
| KN57 | Every user of a machine administers its default local cluster. | not begun | [defaults](../defaults.md) |
| KN58 | Every reader may use `service_credentials`. | not begun | |
| KN59 | A foreign page can time a `GET` in an unusual browser. | not begun | [m7-any-web-page-reads](m7-any-web-page-reads.md) |
| KN60 | A command sends its token in clear if anything answers `/health`. | not begun | [commands-that-leak](commands-that-leak.md) |
| KN61 | A restore revives a token after 32,768 later revocations. | not begun | |
| KN62 | `hexad load` stores a local path for a relative IRI. | not begun | [defaults](../defaults.md) |

## Known: it crashes, hangs or stops serving

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| KN63 | Reads stop for over 2 s in the checker's timed seeds. | not begun | [checker](../runs/checker.md) |
| KN64 | On six nodes, one lost shard stops the others. | not begun | [p37-six-nodes-and-a-lost-shard](p37-six-nodes-and-a-lost-shard.md) |
| KN65 | A voter on a full disk cannot catch up. | not begun | [voter-left-behind-on-a-full-disk](voter-left-behind-on-a-full-disk.md) |
| KN66 | A torn segment on a full disk stopped all reads. | fixed | [DK7-one-file-keeps-a-cluster-down](DK7-one-file-keeps-a-cluster-down.md) |
| KN67 | Most voters lose both files that say how far the log went. | not begun | [most-voters-lose-both-ends](most-voters-lose-both-ends.md) |
| KN68 | With two zones, a dead voter keeps its vote. | not begun | [p62-one-vote-in-each-of-two-zones](p62-one-vote-in-each-of-two-zones.md) |
| KN69 | After a cold start, the cluster waits for every node. | not begun | [absent-voters](../absent-voters.md) |
| KN70 | A node's readiness misjudges whether it can be reached. | not begun | [I21-ready-means-reached](I21-ready-means-reached.md) |
| KN71 | A retirement down to one zone keeps a damaged log. | not begun | [last-zone-keeps-a-damaged-replica](last-zone-keeps-a-damaged-replica.md) |
| KN72 | An old disk without a shard's object orderings cannot be recovered. | not begun | [old-disk-recovered-without-its-hub](old-disk-recovered-without-its-hub.md) |
| KN73 | Writes stall if a voter has no file descriptors. | not begun | [earlier-verdicts](earlier-verdicts.md) |
| KN74 | An update of over 50 s gets no turn. | not begun | [replaced-tests](../replaced-tests.md) |
| KN75 | A large update waits for a split, or stalls beside a silent zone. | not begun | [J51-large-update-stalls](J51-large-update-stalls.md) |
| KN76 | After a purge, a delete can time out beside many loads. | not begun | [R6-delete-stores-erased-text](R6-delete-stores-erased-text.md) |
| KN77 | An overruled entry keeps purges refused. | not begun | [replaced-tests](../replaced-tests.md) |
| KN78 | A copy begins again, or never catches up. | not begun | [J59-copy-begins-again](J59-copy-begins-again.md) |
| KN79 | A split doubles the memory of drops, and elections grow the log's state. | not begun | [R2-drops-behind-a-tag](R2-drops-behind-a-tag.md) |
| KN80 | A node reached its budget once under huge request heads. | not begun | |
| KN81 | A node with a lowered budget stops at a large commit. | not begun | |
| KN82 | A node that could not record said that it was ready, and held up the administrator. | fixed | [LM8-one-reader-fills-the-disk](LM8-one-reader-fills-the-disk.md) |
| KN160 | After a million drops, further ones get a 429. | not begun | [R2-drops-within-the-history](R2-drops-within-the-history.md) |
| KN161 | Large pages of Parquet pass the loader's memory. | not begun | [US4-tables-load-wrong-cells](US4-tables-load-wrong-cells.md) |

## Known: the rest

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| KN84, KN95 | Star files harm large clusters. They are now off by default. | partly fixed | [star-files](../star-files.md) |
| KN85 to KN88 | Extra replicas do harm at the full size. | not begun | [full-size](../runs/full-size.md) |
| KN83, KN89 to KN94, KN96 to KN105 | These show only at scale or under overload. | not begun | [open](open.md) |
| KN106 to KN121, KN163 | These break other promises, mostly by needless refusals or by their cost. | not begun | [open](open.md) |
| KN162 | The manual said that no known issue loses data, which the README now corrects. A guide on damage is outdated. | partly fixed | [open](open.md) |
| KN135 | The values that are sent to a `SERVICE` were never tried at real stores. | not begun | [terms-sent-to-a-service](../terms-sent-to-a-service.md) |
| KN122 to KN134, KN136, KN164 to KN167 | Nobody has traced these leads. | not begun | [earlier-verdicts](earlier-verdicts.md) |
| KN137 to KN155, KN168 to KN170 | These tests are unreliable, or were eased. | not begun | [replaced-tests](../replaced-tests.md) |
