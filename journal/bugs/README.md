# The verdict on each bug

These are the bugs of version 0.3.0 (14e1b461). The [README](../../README.md#known-issues) describes the open ones for users, and [open.md](open.md) names their tests. [Earlier versions' bugs](earlier-verdicts.md) have a list of their own.

A verdict is one of: fixed, partly fixed, tried and failed, not reproduced, breaks no promise, no fix possible, and not begun. It speaks only of the work since that version. So "not begun" can stand beside a file that tells of an earlier attempt.

"Not reproduced", "breaks no promise" and "no fix possible" rest on an argument. After each, "upheld" means that an independent tester tried to refute it by reading and could not, and "unchecked" that nobody has tried. An argument that was refuted counts as not begun.

Independent tests found the bugs of the first six tables. Those with `KN` were known before.

## Lost data and wrong answers

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| DK4, DK5, DK6 | A failed read let a recovery drop a write, or give ids out twice. | fixed | [DK4-what-could-not-be-read](DK4-what-could-not-be-read.md) |
| DK1, OP1 | The loader trusted changed temporary files, and a dump deleted an edited one. | fixed | [DK1-temporary-files-have-no-checksum](DK1-temporary-files-have-no-checksum.md) |
| OS1, OS2, I27v | Values that were sent to a `SERVICE` lost or invented rows, and `SERVICE SILENT` passed over a rate limit by 503. | fixed, but see SV6 | [OS1-values-sent-to-a-service](OS1-values-sent-to-a-service.md) |
| CL1, CL2, CL7, CN1 | A delete against a missing or unreadable source emptied a graph. | fixed | [CL1-sources-of-a-graph-variable](CL1-sources-of-a-graph-variable.md) |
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
| no id | Joins at rdflib had too few rows. | fixed | [OS1-values-sent-to-a-service](OS1-values-sent-to-a-service.md) |
| no id | Shapes with targets of their own in an `owl:imports` are not checked. A warning now names the import. | partly fixed | [US2-unchecked-data-conforms](US2-unchecked-data-conforms.md) |
| no id | DuckDB's infinite timestamp in nanoseconds loads as a day in 2262. | fixed | [infinite-timestamp-loads-as-a-day](infinite-timestamp-loads-as-a-day.md) |

## Leaks, erasure and the audit

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| QP2, AC1, AC13 | A star file and a spooled answer outlasted a purge. | fixed | [QP2-purge-misses-copies](QP2-purge-misses-copies.md) |
| AC15 | Blank nodes' labels counted those in hidden graphs. | fixed | [AC15-labels-count-hidden-nodes](AC15-labels-count-hidden-nodes.md) |
| AC8, AC9 | Credentials went to the wrong entry, or into an error. | fixed | [AC8-credentials-of-endpoints](AC8-credentials-of-endpoints.md) |
| OP5 | Protected data became public in two restores. | fixed | [OP5-protection-lost-in-two-restores](OP5-protection-lost-in-two-restores.md) |
| OR1 | Undoing a recovery on several machines revived a revoked token. | fixed | [OR1-undoing-revives-a-token](OR1-undoing-revives-a-token.md) |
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
| PL5 | A node that restarted amid a copy refused every request. | fixed | [PL5-unbuilt-replica](PL5-unbuilt-replica.md) |
| RC4 | A cancelled query made a task panic. | fixed | [RC4-cancelled-task-panics](RC4-cancelled-task-panics.md) |
| no id | The caches' limits added up to 139% of their pool. | fixed | [shares-of-the-cache](../shares-of-the-cache.md) |

## At the limits

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| PL1, PL2, PL8, PL9 | Copies and merges in progress split or moved shards. | fixed | [PL1-passing-bytes-split-shards](PL1-passing-bytes-split-shards.md) |
| PL3, PL6, PL7 | Extra replicas and star files held up purges and failed loads. | fixed | [PL3-optional-work-gives-way](PL3-optional-work-gives-way.md) |
| LM4 | Extra replicas were begun and given up again and again. | fixed | [LM4-extras-come-and-go](LM4-extras-come-and-go.md) |
| PL4, LM5, QP1 | Star files never finish at size, and take too much room. They are deleted. | fixed | [star-files](../star-files.md) |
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
| OS10 | `service_credentials` could not sign in where Digest is asked for. | fixed | [AC8-credentials-of-endpoints](AC8-credentials-of-endpoints.md) |
| CN2, CN4 | A JWT got a misleading 403, or a needless 401. | fixed | [CN2-jwts](CN2-jwts.md) |
| CN3 | `find` of `/mcp` counted texts, and not resources. | fixed | [CN3-find-counts-texts](CN3-find-counts-texts.md) |
| OR2 | `hexad recover` overlooked nodes that wait to start. | fixed | [OR1-undoing-revives-a-token](OR1-undoing-revives-a-token.md) |
| OR3 | `--without-absent` does not pass a dead voter, as the manual said it would. The tester found the wait right, so the manual is corrected. | fixed | |
| CO2 | A node that wakes from a pause blames a healthy log. | not begun | [open](open.md) |

## Found by the tests of these fixes

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| DS1 | The fix of DK7 let the log go on without a write that only an unreadable voter had. | fixed | [DK7-one-file-keeps-a-cluster-down](DK7-one-file-keeps-a-cluster-down.md) |
| DS2, DS2b | An old voter that could not read its log claimed to have no later write. | fixed | [DK4-what-could-not-be-read](DK4-what-could-not-be-read.md) |
| DS3 | A streamed answer outlasted a purge. | fixed | [QP2-purge-misses-copies](QP2-purge-misses-copies.md) |
| SV1, SV3 | The fix of CL1 let a mistyped name pass, and refused sound deletes. | fixed | [CL1-sources-of-a-graph-variable](CL1-sources-of-a-graph-variable.md) |
| SV2 | A `GRAPH ?g` that found no graph let a delete pass. A name that an aggregate computes is left. | partly fixed | [SV2-graphs-that-a-clause-asks-for](SV2-graphs-that-a-clause-asks-for.md) |
| SV4 | After the fix of OS1, a join through a path with `+` failed at Virtuoso. The first fix lost rows of joined paths, which is fixed too. Virtuoso's own loss on cycles is left. | fixed | [SV4-paths-without-a-start](SV4-paths-without-a-start.md) |
| SV5 | A keyed write's 403 for a JWT's graphs was not final. | fixed | [LT5-final-refusals-and-restored-keys](LT5-final-refusals-and-restored-keys.md) |
| SV6 | Values that were sent to Virtuoso still invented rows. A comparison of an IRI with a number is left. | partly fixed | [forms-sent-to-a-service](../forms-sent-to-a-service.md) |
| LD1 | The manual's renewal of labels cut blank graphs loose. | fixed | [AC15-labels-count-hidden-nodes](AC15-labels-count-hidden-nodes.md) |
| LD2, LD3, LD4, LD6, LD7 | Sound Parquet was refused, and tables still gave wrong cells or passed the loader's memory. | fixed | [US4-tables-load-wrong-cells](US4-tables-load-wrong-cells.md) |
| LD5 | A load did not verify a dump's checksum. | fixed | [DK1-temporary-files-have-no-checksum](DK1-temporary-files-have-no-checksum.md) |
| LD8, LD9 | The workbench still sent an update unasked in two ways. | fixed | [WB1-toolbar-of-another-tab](WB1-toolbar-of-another-tab.md) |
| AU1, AU2, AU4, AU6, AU7 | Clocks and damage still hid or lost the audit's records, and `--query` failed at an old node. | fixed | [AC11-audit-loses-records](AC11-audit-loses-records.md) |
| AU3, AU5 | Bad data conformed through unresolved names, and a validation starved itself. A lone `sh:qualifiedMinCount` is still passed over, as the W3C's tests demand. | fixed | [US2-unchecked-data-conforms](US2-unchecked-data-conforms.md) |
| PM1, PM4 | After the fix of PL1, a node that filled quickly or kept pausing was never relieved. | fixed | [PL1-passing-bytes-split-shards](PL1-passing-bytes-split-shards.md) |
| PM2 | An extra replica did not give way to a large update. | fixed | [PL3-optional-work-gives-way](PL3-optional-work-gives-way.md) |
| PM3 | An extra replica whose node has restarted blocks a repair. | tried and failed | [PL1-passing-bytes-split-shards](PL1-passing-bytes-split-shards.md) |
| PM5 | Since the fix of LM4, a cluster in format 17 gets no extra replica. | not begun | [placement-at-rest](../placement-at-rest.md) |
| LT1 | An undefined prefix of JSON-LD still let bad data conform. | fixed | [US2-unchecked-data-conforms](US2-unchecked-data-conforms.md) |
| LT3, LT4 | The fixes of LD4 and LD2 made up triples, and lost a column's type. | fixed | [US4-tables-load-wrong-cells](US4-tables-load-wrong-cells.md) |
| LT6 | Mending overwrote sound records of the audit. | fixed | [AC11-audit-loses-records](AC11-audit-loses-records.md) |
| LT2, LT5 | A restore dropped the keys if its clock was fast, and forgot final refusals. | fixed | [LT5-final-refusals-and-restored-keys](LT5-final-refusals-and-restored-keys.md) |
| LT7 | `explain` omits an ignored assertion of a class expression. | fixed | [LT7-explain-omits-a-class-expression](LT7-explain-omits-a-class-expression.md) |
| LA1 | After the fix of LT3, a kept cell reached the later pieces of a split text. | fixed | [US4-tables-load-wrong-cells](US4-tables-load-wrong-cells.md) |
| LA2 | A look-up after `GRAPH ?g` let a delete pass without its source. | fixed | [SV2-graphs-that-a-clause-asks-for](SV2-graphs-that-a-clause-asks-for.md) |
| LA3 | A `UNION` hid that no graph exists. | fixed | [CL1-sources-of-a-graph-variable](CL1-sources-of-a-graph-variable.md) |
| LA4 | After the fix of SV6, a path with `+` beside a filter on an optional variable failed at Virtuoso. | fixed | [OS1-values-sent-to-a-service](OS1-values-sent-to-a-service.md) |

## Found during the work on speed

| what happens | verdict | journal |
| --- | --- | --- |
| A node's first query on a hub scanned whole predicates. | fixed | [hub-weighed-with-popular-counts](hub-weighed-with-popular-counts.md) |
| With bands, all rows of a `COUNT(DISTINCT)` met in one task. | fixed | [groups-meet-in-one-task](groups-meet-in-one-task.md) |
| Rows waited for seconds at a frozen carrier. A frozen member of a band still makes a query begin again, which is new. | partly fixed | [rows-wait-at-a-frozen-carrier](rows-wait-at-a-frozen-carrier.md) |
| A seed of the simulation did not always replay. | fixed | [simulated-date-from-the-real-clock](simulated-date-from-the-real-clock.md) |
| The template long-6 of seed 8821 times out on 10 billion triples. | tried and failed | [plans-at-size](../plans-at-size.md) |
| A short query costs 14 to 26% more CPU than at 7c73128f. No cause was found. | tried and failed | [full-cores](../full-cores.md) |
| Pages with texts of 2 MB and a test of their language may get more 429s than before. This is a lead. | not begun | |
| On a starved machine, six random tests got a 503 for want of a leader, and a `COPY` got two 409s. They passed on a quieter one, and the cause is only inferred. | not reproduced; unchecked | |

## Known: it loses data

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| KN1 | Every disk that had a write comes back old, and the write is gone. | no fix possible; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN2 | A write is cut off all its logs without a trace. | no fix possible; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN3 | A node with a stalled disk forgets a commit that it showed. | no fix possible for a stalled disk, and breaks no promise for a slow one; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN4 | So does one with a full disk, or without both of its notes. | not begun | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN5 | Old folders are a majority by themselves. | no fix possible; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN6 | A zone that is recovered beside live ones leaves their writes out for good. | no fix possible; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN7 | A recovery takes old copies of disks for current ones. | no fix possible; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN8 | A removed replica counts for writes for a second. | not begun; the argument was refuted, though the tester holds that it breaks no promise | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN9 | A file that ends between two statements is loaded as whole. `PUT` and `LOAD` now refuse to shrink a large graph by over a tenth. | partly fixed | [KN9-cut-release-replaces-a-graph](KN9-cut-release-replaces-a-graph.md) |
| KN10 | The source of a `LOAD` cuts its answer and ends it properly. The same check stops it. | partly fixed | [KN9-cut-release-replaces-a-graph](KN9-cut-release-replaces-a-graph.md) |
| KN11 | An update in an argument is cut between two operations. | not begun; the argument was refuted | [known-rows-of-updates-and-sources](known-rows-of-updates-and-sources.md) |
| KN12 | A CSV file is cut within its last column. | no fix possible; upheld | [known-rows-of-loads-and-pages](known-rows-of-loads-and-pages.md) |
| KN13 | Damaged Parquet loads wrong values. hexad's own files now have a checksum. | partly fixed. For others' files, no fix possible; unchecked | [DK1-temporary-files-have-no-checksum](DK1-temporary-files-have-no-checksum.md) |
| KN14 | `INT96` timestamps lost their nanoseconds. | fixed | [US4-tables-load-wrong-cells](US4-tables-load-wrong-cells.md) |
| KN15 | A restore takes the backup of a cluster's copy. | no fix possible for a copy; upheld. Not begun for a cluster that was rolled back | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN16 | A dump after a delete replaces the last good one, now only if at least half is left. | partly fixed | [known-rows-of-loads-and-pages](known-rows-of-loads-and-pages.md) |
| KN17 | A killed dump leaves the earlier one under another name. | breaks no promise; upheld | [known-rows-of-loads-and-pages](known-rows-of-loads-and-pages.md) |
| KN18 | The rules on missing sources let some accidents through. | partly fixed. For a source that is only partial, no fix possible; unchecked | [CL1-sources-of-a-graph-variable](CL1-sources-of-a-graph-variable.md) |
| KN19 | A delete that compares a language tag in capitals removes too much. A constant in capitals is now refused. | partly fixed | [language-tags-in-deletes](../language-tags-in-deletes.md) |
| KN20 | JSON-LD drops unmapped keys with only a warning. | breaks no promise; upheld | [known-rows-of-loads-and-pages](known-rows-of-loads-and-pages.md) |
| KN21 | The audit's records had one copy. Only a lost disk's last moment still has no other. | partly fixed | [AC11-audit-loses-records](AC11-audit-loses-records.md) |
| KN22 | A local cluster keeps all its zones on one disk. | breaks no promise; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN156 | A folder of another history with one write joins, and loses it. | no fix possible; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN157 | A zone whose dictionary has lost terms cannot be recovered alone. | no fix possible; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN158 | `allow-loss` turns off both rules on missing sources. | breaks no promise; upheld | [known-rows-of-updates-and-sources](known-rows-of-updates-and-sources.md) |

## Known: it gives a wrong answer

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| KN23 | A zone that is recovered beside live ones answers without their writes. A voter that is told now stops at once. | partly fixed. For the rest, no fix possible; upheld | [J21w-old-nodes-keep-telling](J21w-old-nodes-keep-telling.md), [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN24 | `--roll-back` brings back a refused write. | no fix possible; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN25 | A keyed write applied twice in a restored cluster. | fixed from format 18 on | [KN25-keys-in-backups](KN25-keys-in-backups.md) |
| KN26 | The workbench applies an update twice at another address. | no fix possible; upheld | [known-rows-of-loads-and-pages](known-rows-of-loads-and-pages.md) |
| KN27 | A proxy repeats a write that has no key. | no fix possible; upheld | [known-rows-of-updates-and-sources](known-rows-of-updates-and-sources.md) |
| KN28 | A join at Virtuoso loses rows with booleans and doubles. | breaks no promise; upheld | [known-rows-of-updates-and-sources](known-rows-of-updates-and-sources.md) |
| KN29 | `service_tags` misses labels whose tag has another case. | breaks no promise; upheld | [known-rows-of-updates-and-sources](known-rows-of-updates-and-sources.md) |
| KN30 | A `SERVICE` that cuts its answer by time or bytes is taken for whole. A cap of one solution is now noticed. | partly fixed | [J31-source-that-cuts-its-answer](J31-source-that-cuts-its-answer.md) |
| KN31 | `infer` gave fewer rows if the ontology was in a named graph. | fixed | [KN31-axioms-in-a-graph-that-nobody-chose](KN31-axioms-in-a-graph-that-nobody-chose.md) |
| KN32 | Some axioms are ignored. | breaks no promise, now that LT7 is fixed; unchecked | [KN32-what-reasoning-and-the-schema-leave-out](KN32-what-reasoning-and-the-schema-leave-out.md) |
| KN33 | A restriction's edge comes once for every graph. | breaks no promise; upheld | [KN32-what-reasoning-and-the-schema-leave-out](KN32-what-reasoning-and-the-schema-leave-out.md) |
| KN34 | A tag from `LANG` misses its spelling with capitals. | breaks no promise; upheld | [known-rows-of-updates-and-sources](known-rows-of-updates-and-sources.md) |
| KN35 | A computed name of another store's special graph is read as an ordinary one. An update that removes triples is now refused. | partly fixed | [known-rows-of-updates-and-sources](known-rows-of-updates-and-sources.md) |
| KN36 | An error page that is valid RDF/XML is stored, and `--lenient` stores the lines of an unclosed literal. | no fix possible for the page; upheld. Not begun for `--lenient` | [known-rows-of-loads-and-pages](known-rows-of-loads-and-pages.md) |
| KN37 | A search reads `GENE:abc` as two words. | tried and failed | [known-rows-of-loads-and-pages](known-rows-of-loads-and-pages.md) |
| KN38 | An old search index misses a word across a cut. | not begun | [search-cuts-long-words](search-cuts-long-words.md) |
| KN39 | Before format 17, a search finds only the typed spelling. | not begun; the argument was refuted | [known-rows-of-loads-and-pages](known-rows-of-loads-and-pages.md) |
| KN40 | Pages do not fit together across an upgrade or a write. | no fix possible for a write; upheld. Not begun for an upgrade, where the argument was refuted | [known-rows-of-loads-and-pages](known-rows-of-loads-and-pages.md) |
| KN41 | JSON-LD differs from two other processors in a few cases. | not begun; the argument was refuted | [known-rows-of-loads-and-pages](known-rows-of-loads-and-pages.md) |
| KN42 | The schema of a large store comes from a sample. | breaks no promise; upheld | [KN32-what-reasoning-and-the-schema-leave-out](KN32-what-reasoning-and-the-schema-leave-out.md) |
| KN43 | A streamed answer that fails has sent its 200. | breaks no promise; upheld | [known-rows-of-updates-and-sources](known-rows-of-updates-and-sources.md) |
| KN44 | A limited token's `hexad log` can lack commits. | no fix possible after a purge; upheld. Not reproduced after a recovery | [known-limits-of-access](known-limits-of-access.md) |
| KN45 | A second recovery can count lower than the first. | no fix possible; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN46 | `hexad recover` could name a wrong commit number. | fixed | [recovery-names-positions](recovery-names-positions.md) |
| KN159 | Invalid bytes from a `SERVICE` were stored as U+FFFD. | fixed | [OS1-values-sent-to-a-service](OS1-values-sent-to-a-service.md) |

## Known: leaks

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| KN47 | A large update stores erased text again. | not begun | [R6-delete-stores-erased-text](R6-delete-stores-erased-text.md) |
| KN48 | A limited token gets a 409 for hidden writes. | not begun | [S18-conflicts-with-hidden-writes](S18-conflicts-with-hidden-writes.md) |
| KN49 | The time of `infer` shows a hidden write of axioms. | breaks no promise; upheld | [KN32-what-reasoning-and-the-schema-leave-out](KN32-what-reasoning-and-the-schema-leave-out.md) |
| KN50 | Hidden graphs show in commit numbers, times and memory. | breaks no promise; upheld | [known-limits-of-access](known-limits-of-access.md) |
| KN51 | The order of rows with new blank nodes follows hidden data. | not reproduced; upheld | [known-rows-of-loads-and-pages](known-rows-of-loads-and-pages.md) |
| KN52 | A large update's turn holds up other writers. | not begun | [J49-large-update-starves](J49-large-update-starves.md) |
| KN53 | A slow load holds up purges and splits. | breaks no promise; upheld | [known-limits-of-access](known-limits-of-access.md) |
| KN54 | A purge leaves hashes, and does not reach backups. | not begun | [R7-number-that-was-a-hub](R7-number-that-was-a-hub.md) |
| KN55 | A time without the audit was called complete. | fixed | [AC4-audit-hides-its-gaps](AC4-audit-hides-its-gaps.md) |
| KN56 | The upgrade from format 15 sends `peers.key` in clear. | not begun; the argument was refuted | [known-rows-of-updates-and-sources](known-rows-of-updates-and-sources.md) |
| KN57 | Every user of a machine administers its default local cluster. | breaks no promise, or no fix possible; upheld | [known-limits-of-access](known-limits-of-access.md) |
| KN58 | Every reader may use `service_credentials`. | breaks no promise; upheld | [known-rows-of-updates-and-sources](known-rows-of-updates-and-sources.md) |
| KN59 | A foreign page can time a `GET` in an unusual browser. | no fix possible; upheld | [known-limits-of-access](known-limits-of-access.md) |
| KN60 | A command sends its token in clear if anything answers `/health`. | breaks no promise; upheld | [known-rows-of-updates-and-sources](known-rows-of-updates-and-sources.md) |
| KN61 | A restore revives a token after 32,768 later revocations. | breaks no promise, or no fix possible; upheld | [known-limits-of-access](known-limits-of-access.md) |
| KN62 | `hexad load` stores a local path for a relative IRI. | breaks no promise; upheld | [known-rows-of-loads-and-pages](known-rows-of-loads-and-pages.md) |

## Known: it crashes, hangs or stops serving

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| KN63 | Reads stop for over 2 s in the checker's timed seeds. | not begun | [checker](../runs/checker.md) |
| KN64 | On six nodes, one lost shard stops the others. | no fix possible; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN65 | A voter on a full disk cannot catch up. | not begun | [voter-left-behind-on-a-full-disk](voter-left-behind-on-a-full-disk.md) |
| KN66 | A torn segment on a full disk stopped all reads. It still does if that voter alone has an entry. | partly fixed | [DK7-one-file-keeps-a-cluster-down](DK7-one-file-keeps-a-cluster-down.md) |
| KN67 | Most voters lose both files that say how far the log went. | no fix possible; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN68 | With two zones, a dead voter keeps its vote. | no fix possible for two voters; upheld. Not begun for a new zone | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN69 | After a cold start, the cluster waits for every node. | no fix possible; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN70 | A node's readiness misjudges whether it can be reached. | fixed for a voter that cannot be dialled. One that stays unready breaks no promise; upheld | [I21-ready-means-reached](I21-ready-means-reached.md) |
| KN71 | A retirement down to one zone keeps a damaged log. | not begun | [last-zone-keeps-a-damaged-replica](last-zone-keeps-a-damaged-replica.md) |
| KN72 | An old disk without a shard's object orderings cannot be recovered. | not begun | [old-disk-recovered-without-its-hub](old-disk-recovered-without-its-hub.md) |
| KN73 | Writes stall if a voter has no file descriptors. | not reproduced for one voter, and breaks no promise for most; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN74 | An update of over 50 s gets no turn. | not begun | [replaced-tests](../replaced-tests.md) |
| KN75 | A large update waits for a split, or stalls beside a silent zone. | not begun | [J51-large-update-stalls](J51-large-update-stalls.md) |
| KN76 | After a purge, a delete can time out beside many loads. | not begun | [R6-delete-stores-erased-text](R6-delete-stores-erased-text.md) |
| KN77 | An overruled entry keeps purges refused. | breaks no promise; upheld | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN78 | A copy begins again, or never catches up. | not begun | [J59-copy-begins-again](J59-copy-begins-again.md) |
| KN79 | A split doubles the memory of drops, and elections grow the log's state. | not begun | [R2-drops-behind-a-tag](R2-drops-behind-a-tag.md) |
| KN80 | A node reached its budget once under huge request heads. | not begun | |
| KN81 | A node with a lowered budget stops at a large commit. | breaks no promise; upheld, but a fix may be possible | [what-is-left-of-the-log-and-recovery](what-is-left-of-the-log-and-recovery.md) |
| KN82 | A node that could not record said that it was ready, and held up the administrator. | fixed | [LM8-one-reader-fills-the-disk](LM8-one-reader-fills-the-disk.md) |
| KN160 | After a million drops, further ones get a 429. | not begun | [R2-drops-within-the-history](R2-drops-within-the-history.md) |
| KN161 | Large pages of Parquet pass the loader's memory. | not begun | [US4-tables-load-wrong-cells](US4-tables-load-wrong-cells.md) |

## Known: the rest

| bugs | what happens | verdict | journal |
| --- | --- | --- | --- |
| KN84, KN95 | Star files harm large clusters. They are deleted. | fixed | [star-files](../star-files.md) |
| KN85 | Extra replicas were copied and given up at the full size. | fixed, but not run at that size | [LM4-extras-come-and-go](LM4-extras-come-and-go.md) |
| KN86 | Writes were slower at that size. The suspected cause, the copies of extra replicas, is gone. | not reproduced; unchecked | [LM4-extras-come-and-go](LM4-extras-come-and-go.md) |
| KN87, KN88 | A busy shard is repaired slowly, and extra replicas come late or to the wrong node. | partly fixed | [PL3-optional-work-gives-way](PL3-optional-work-gives-way.md), [LM4-extras-come-and-go](LM4-extras-come-and-go.md) |
| KN83, KN89 to KN94, KN96 to KN105 | These show only at scale or under overload. | not begun | [open](open.md) |
| KN106 to KN119, KN121, KN163 | These break other promises, mostly by needless refusals or by their cost. KN109 is worse: of 20 sound idioms, the rules on missing sources refuse 8, where they refused 5. | not begun | [open](open.md) |
| KN120 | After a purge, a node with an empty disk answered 503. Two smaller remarks are left. | partly fixed | [PL5-unbuilt-replica](PL5-unbuilt-replica.md) |
| KN162 | The manual said that no known issue loses data, which the README now corrects. A guide on damage is outdated. | partly fixed | [open](open.md) |
| KN135 | The values that are sent to a `SERVICE` were never tried at real stores. | fixed | [forms-sent-to-a-service](../forms-sent-to-a-service.md) |
| KN122 to KN132, KN134, KN136, KN164 to KN167 | Nobody has traced these leads. | not begun | [earlier-verdicts](earlier-verdicts.md) |
| KN133 | A replica that was given up kept its cut copy. Two other leads are left. | partly fixed | [PL1-passing-bytes-split-shards](PL1-passing-bytes-split-shards.md) |
| KN138 | The property test of extra replicas hid failures behind a fixed seed. | fixed | [replaced-tests](../replaced-tests.md) |
| KN137, KN139 to KN155, KN168 to KN170 | These tests are unreliable, or were eased. | not begun | [replaced-tests](../replaced-tests.md) |
