# The state of each bug

These are the bugs of 1e4bca27, worst first. Most open ones still lack a test that is expected to fail.

## 1. Confirmed data is lost

| bugs | state |
| --- | --- |
| V1, O11 to O14 | not begun |
| U5, U1 | not begun |
| T9, T2 | a fix is in [unfinished/](unfinished), and has not passed CI |
| T10 | tried and failed: its script still shows the bug with that patch |
| J16 | not begun |
| X1, J3, V5 | a fix is in [unfinished/](unfinished), and has not passed CI |
| X21, X22 | a fix is in [unfinished/](unfinished), and has not passed CI |
| J5, J12, J13, J14, J15 | not begun |
| J29, O2, J79 | not begun |
| J1, U8, U7, U9, J11, J17, J7, J18 | not begun |
| J8, J10, J19, J20, and J6's loss | not begun |

## 2. An answer is wrong

| bugs | state |
| --- | --- |
| U6, J6, J23, U4, T6, R5, S11 | not begun |
| X2 | not begun |
| Q1, Z1, Z2, Q2, Q3 | not begun |
| J21, J25, J26 | not begun |
| Q4, J22, J33 | not begun |
| S3, S13, J28, V3, R9 | not begun |
| W4 to W7, W15, W16 | not begun |
| J30 to J32, J100 | not begun |

## 3. A door is open, or erased text stays

| bugs | state |
| --- | --- |
| S15 | not begun |
| S19, S2, S5, S18, S20 | not begun |
| S1, S21, S7, S8, J39, J42 | not begun |
| S12, J41, S6 | not begun |
| S4, S9, S14, S17 | not begun |
| J34, R4, R6, R7 | not begun |
| J37, J43, J44 | not begun |

## 4. The cluster stops, hangs, or passes its memory

| bugs | state |
| --- | --- |
| R1, O3, R2 | a fix is in [unfinished/](unfinished), and has not passed CI |
| Y3 (J45), J69, J57 | not begun |
| Y1, Y2 | a fix is in [unfinished/](unfinished), and has not passed CI |
| V4, J61, J62 | not begun |
| T1 | not begun |
| O1, O18, O16, O17, O15, Z3, U2, U3, U10 | not begun |
| J47, R3, J49, V2, J58, R10, J46, J48, J50, J51 | not begun |
| S16, R11 | not begun |
| J52 to J55, J59, J60 | not begun |

## 5. Other promises are broken

| bugs | state |
| --- | --- |
| J65 to J68, J70 to J77 | not begun |
| T3, T11, Z10, Z9, Z4, T4, T8 | not begun |
| X6 to X9, Z5 to Z8, S10 | not begun |
| W8 to W14, W17 to W20 | not begun |
| J78, J80 to J82 | not begun |
| J83 to J95, J109 | not begun |
| J96 to J99, J101 to J108 | not begun |

## Found since

The independent test of the operator's tools found these. None is begun.

- After `DROP ALL` and a restore into the same cluster, `hexad log` still lists the earlier commits, under new numbers. The manual says that a restore begins a new list. `TimelineChange::Renumber` only renumbers.
- `hexad dump x.ttl` writes N-Quads and exits with 0. With named graphs, that file does not load.
- `restore --no-data --at 5` ignores a wrong `--at` for a backup in N-Quads.
- By reading: reverting a delete may bring back a triple that a later commit deleted again, as J29 does for inserts.

## Leads for fixes, by reading only

- **S1, S21, J42.** Keep revoked hashes in the layout from format 16, and refuse them in `set_token`. Carry them in the recovery's layout change, in `is_saved_in_essence`, in backups and through `undo::restore`. Keep them from loaders.
- **S15.** A mutual proof in `network/tcp.rs`, before the greeting. Old peers must be accepted until format 16, and an empty node must not be talked into that mode.
- **S19.** Counts of all graphs reach a plan through `Statistics::counts`, `count_objects`, `estimate_searches`, `has_text`, the census in `top.rs`, and hubs. Operators also choose by them, in `degree.rs`, `sift.rs`, `classes.rs` and `Match::entries`.
- **V1, O13, O14.** Remembering refusals at the leader is not enough: it refuses without a quorum, and an earlier copy in a deposed leader's log may still commit. Once a copy is astray, a refusal should be definite only after an entry that buries its name has committed. That must cover what `is_idempotent` exempts, and a key that is repeated through another node.
- **O11.** `AddToken` and `AddPrefix` need one name across the tries of `ask_anyone`; check `SetBands`, `Renumber` and a load's `Open` too. **O12.** `Endpoint::call` reports a 504 as a failure.
- **O2.** A `DELETE` that finds no witness should commit its key without the clear.
- **U5.** Raise the disk's format in `Plan::apply_with_logs`, and check each built store's `retained()`. **U1, S21.** One exhaustive comparison of layouts could serve `losses_in` and `revived_rights`; the former's `else` chain hides lost fields behind later commits.
- **O1, O18.** A mark in the folder is safer than `recovery.survivors`, since a wiped survivor would pass as recovered. Fix these before J1 and U2, which are in `RollCall::wait_for_disks`.
- **The patch for empty sources and backups** fails three tests. `faults_of_the_bucket…` is a real regression: a `HEAD` reply has no body, so a retryable 400 is taken as final; try a ranged `GET` in `Place::has`. `a_silent_copy_or_move…` gets a 400 for one `MOVE SILENT` written twice. `a_request_that_is_incomplete…` probably expects the old empty `PUT`. Drop the patch's change, journal entry and changelog sentence for T10.
