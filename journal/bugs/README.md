# The state of each bug

These are the bugs of 1e4bca27, worst first. Each fix has a file here, with its cost and what it leaves open.
[Known issues](../../docs/limits.md#known-issues) says which open ones have a test that is expected to fail. Most of those that have never been reproduced have none.

## 1. Confirmed data is lost

| bugs | state |
| --- | --- |
| V1, O11 to O14 | fixed, but for what is held up before it reaches a node. The simulation delivers late copies; the checker does not yet |
| U5, U1 | fixed |
| T9, T2 | fixed |
| T10 | fixed, except for parts that 0.2.0 wrote |
| J16 | fixed, except for a copy of a cluster whose numbers pass the latest backup's |
| X1, J3, V5 | fixed |
| X21, X22 | fixed, except by way of `ADD SILENT` or `INSERT … WHERE` into a staging graph |
| J5, J12, J13, J14, J15 | fixed, except for J13 in an argument that was cut |
| J29, O2, J79 | fixed |
| J1, U8, U7, U9, J11, J17, J7, J18 | J1, U8, U9 and J11 are fixed. U7, J17, J7 and J18 are partly fixed |
| J8, J10, J19, J20, and J6's loss | not begun |

## 2. An answer is wrong

| bugs | state |
| --- | --- |
| U6, J6, J23, U4, T6, R5, S11 | fixed from format 16 on. For J23, a recovery still counts from its clock |
| X2 | fixed for comparisons and `SERVICE`. Open for a tag that is joined, aggregated or concatenated |
| Q1, Z1, Z2, Q2, Q3 | fixed |
| J21, J25, J26 | not begun |
| Q4, J22, J33 | Q4 and J33 are fixed. J22 is not begun |
| S3, S13, J28, V3, R9 | S3, V3 and R9 are fixed. S13 and J28 are partly fixed |
| W4 to W7, W15, W16 | fixed |
| J30 to J32, J100 | not begun |

## 3. A door is open, or erased text stays

| bugs | state |
| --- | --- |
| S15 | fixed, from `hexad cluster upgrade` on |
| S19, S2, S5, S18, S20 | fixed, at a high cost for limited tokens. S18 is open for a prefix with `GRAPH ?g` |
| S1, S21, S7, S8, J39, J42 | fixed |
| S12, J41, S6 | fixed |
| S4, S9, S14, S17 | fixed |
| J34, R4, R6, R7 | not begun |
| J37, J43, J44 | not begun |

## 4. The cluster stops, hangs, or passes its memory

| bugs | state |
| --- | --- |
| R1, O3, R2 | R1 and O3 are fixed. R2 is fixed behind a tag, and open without one |
| Y3 (J45), J69, J57 | not begun |
| Y1, Y2 | fixed |
| V4, J61, J62 | not begun |
| T1 | fixed |
| O1, O18, O16, O17, O15, Z3, U2, U3, U10 | fixed; Z3 only partly |
| J47, R3, J49, V2, J58, R10, J46, J48, J50, J51 | V2 is fixed. The others are not begun |
| S16, R11 | not begun |
| J52 to J55, J59, J60 | not begun |

## 5. Other promises are broken

| bugs | state |
| --- | --- |
| J65 to J68, J70 to J77 | not begun |
| T3, T11, Z10, Z9, Z4, T4, T8 | not begun |
| X6 to X9, Z5 to Z8, S10 | X6 and X8 are fixed. The others are not begun |
| W8 to W14, W17 to W20 | fixed; W9, W10 and W20 only partly |
| J78, J80 to J82 | not begun |
| J83 to J95, J109 | not begun |
| J96 to J99, J101 to J108 | not begun |

## Found since

| found by the independent test of | bug | state |
| --- | --- | --- |
| the core | A keyed write that got a 400 or a 412 commits later under its key. | fixed |
| the core | `INSERT … WHERE` with `[]` in its template gets a 422 at middling sizes. | not begun |
| clients | A join of two `SERVICE`s loses the rows with an invalid term. | fixed |
| clients | `SERVICE` ignores the charset of XML. A revert ignores `If-Match`. `/changes` ignores `stream=true`. | fixed |
| clients | A keyed `POST /store` that is repeated after its key has expired merges into the first graph. | not begun |
| the operator's tools | `hexad dump x.ttl` writes N-Quads. `restore --no-data` ignores a wrong `--at`. | fixed |
| the operator's tools | A restore that fails has renumbered every commit. After one that succeeds, `hexad log` lists the earlier commits. | fixed |
| the operator's tools | A recovery that rebuilds one side of a replica drops untagged history without a flag. | partly fixed: it now says so |
| the operator's tools | The revert of a very large `DROP` gets a 422. Full disks allow no dump or backup. | not begun |
| the fixes of guards and backups | Five more ways for an empty source to cost a graph, a needless 400, and four ways for a wrong or partial backup to count. | fixed, but for the remainders of J16 and X21 |
| the fix of late copies | A sending was dated too late, a 204 came from one zone, and an order was sent again. | the 204 is fixed. The others are open for what is held up before it reaches a node |
| the fixes of access | An update whose body arrives after its token's revocation still reads. `cluster up` overwrites `peers.key`. Two messages about that key mislead. | the first two are fixed. The messages are mended, but an empty node still cannot join old peers |
| the fixes of access | Since the fix of S19, a limited token's selective joins can time out. | open |
| the fixes of recovery and purge | R2 without a tag: drops, splits, an election and one `PUT` stop all reads. | not begun |
| the fixes of cold starts | **U7 remains twice.** `plan.rs` ignores `shown` unless it is beyond the log's end, and `SetAside` never reads `shown-commits`. | not begun |
| the fixes of cold starts | New with Z3's fix: root cannot recover its own cluster in another user's folder, or read a private `--log-from`. `owner.rs` should go by the identity file. | not begun |
| the fixes of answers | Doubled rows, a `REGEX` that matched every tag, and lost rows of a `SERVICE`, all from X2's fix. New guards hid four assertions of tests. | fixed |
| the fixes of answers | A removal that was sent twice cannot be reverted. `--replace` passes over `release-42-genes.txt` if its first line is bad. | not begun |
| the fixes of commit numbers | An old copy draws higher numbers, makes the latest backup, and locks the original out. Refuse when `last` falls in a gap before a drawn jump. | not begun |
| the fixes of commit numbers | New with S3's fix: `more_graphs` tells of hidden names. Deliver all of `write.clears` once the note has overflowed. Also a needless 400, and a second recovery that counts lower. | not begun |
| CI | An outage's backlog held new queries up. | fixed |

## Leads

- **No independent test yet:** J33, the scheduler's backlog, the second fixes of access and of X2. The workbench's fixes had a short one.
- The workbench may reuse the key of an `INSERT` whose answer was lost, after a `DELETE` in between.
- The recorded check's model takes a revert's 409 for wrong if the later delete had no effect. `scripts/many-loaders` miscounts commits across an election.
- **R2 without a tag.** `check_room` admits 256 clears before the members report, and `has_too_many_to_forget` waits for clears that `history` holds.
- **Limited tokens' plans** have no statistics. Counts of only the token's graphs would leak nothing.
- A backup by files takes its rank before its snapshot. A recovery may forget orders to retire. `cluster up --nodes` counts retired machines when it chooses a zone.
- A search gave extra matches beside words of over 4 KiB. An `ASK` over a huge product gets a 422.
- A stopping node once logged "cannot rename contested.json.tmp". Two calls of `give_way` may race.
- `the_graph_names_of_many_operations_are_counted` once saw 97 MiB, against 96, with a binary that had just been copied. Its peak includes the code's pages.
