# A9: logs that were damaged in different places stopped the cluster

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** One bit changed in each of three logs, each in another commit. The cluster answered 503 for good, although every entry had two intact copies.

**Cause.** A log ended at its first bad frame. The intact frames behind it were set aside, and nobody read them.

**Fix.** A voter that has had no leader for two seconds asks all voters what they have set aside (`crates/log/src/voter/mending.rs`). If those frames and the other logs carry its own log on, it stops, appends them,
and starts again. The survey then decides, as before, whether anything that may have been committed is missing.

Each frame now holds the term of the entry before it, so frames from any files can be chained without a guess (`storage/salvage.rs`). We first tried without that, from the commit indexes in the frames.
It was safe, but at a change of term it could not always tell which entry had filled a hole, and 9 of the test's 60 seeds stayed stopped.

An entry that is intact in no log stops the running voters, and so does the loss of every `base`. `hexad recover` then goes on from the intact entries (`crates/node/src/recovery/salvage.rs`).
Each report lists them, wherever they are in the folder, and the plan chains those of all reports. A store needs only the entries after the last that it has synced, so the recovery replays those into the stores itself,
and the log begins again behind them. Nothing of the lost part has to be guessed:

- A node saves the layout before any of its stores syncs a change of it, and each later change names the version that it was made from.
- The ids in use are in the stores' dictionaries, in the intact entries, and in the staged dictionaries of the loads that are replayed.
- Idempotency keys are taken from every entry that is intact, and from a voter's `base` if one is. The command warns if some are lost.
- A client that asks how an earlier load ended is told that the log no longer knows.

It needs no `--roll-back` if each damaged log's note of its last sync is intact, and the chain reaches that far.

We first put a stand-in in the place of a lost entry, and kept the log. That could not get past a change of the layout or a load, needed a `base`, and worked only on one machine. It is gone, with the joining of logs in copies.

The file `base` holds the Raft snapshot twice, so a flipped bit there no longer costs a voter its log. A voter that has lost it altogether still lends its entries.

**Cost.** Frames are 8 bytes longer, `base` is twice as long, and there are two new messages. The cluster is stopped for some seconds while it mends. A report reads the log three times, and is longer.
On several machines, a node may need a copy of another's damaged log (`--log-from`).

**Tests.** log: `voters_come_back_if_each_entry_is_intact_on_one_of_them` (60 seeds, stopped and running, with up to two thirds of all frames damaged), the rest of `holes.rs`, and the cases of deposed leaders in `salvage.rs`.
recover: `logs_that_are_damaged_in_different_places_are_joined_unless_the_recovery_is_refused`, `writes_and_a_load_after_the_lost_entries_of_a_split_and_a_load_are_recovered`,
`the_entries_of_logs_that_have_lost_their_raft_snapshots_are_recovered`, `machines_whose_logs_each_lack_entries_recover_every_write_from_their_reports`.

**Tests that changed.** `voters_that_have_all_lost_a_record_do_not_go_on_without_it` flipped a random bit in each log, and so demanded this bug. It now damages the same record in each.
`damaged_files_are_kept_for_as_long_as_there_is_no_good_copy` and `a_report_on_a_damaged_log_changes_nothing_and_a_recovery_from_it_must_be_asked_for` now damage both copies in `base`. The second also deletes the note of the last sync. Their demands are as they were.

**Script.** It exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** Each file of the log was flipped, partly zeroed, cut and deleted on all three nodes at once. No answer lacked a write. Two things were found, and fixed.

- A recovery that was refused because a node still ran had already joined the logs. It now asks first (recover: `logs_are_not_joined_if_the_recovery_is_refused_because_a_node_still_runs`).
- One changed bit in an *old* entry, in the only surviving log or in all of them, cost every write that the stores had yet to sync, although each had an intact copy.
  They are salvaged now (recover: `writes_after_an_entry_that_only_the_shards_still_hold_are_recovered`).

Then up to six kinds of file were damaged at random on most nodes, after splits, loads, clears and keyed writes, and each recovery was cut short and repeated (replicas: `wreckage.rs`, some 2,500 seeds; and 39 times with
real processes). That found faults in [a second recovery](second-recovery-and-the-layout.md), and where [notes are lost too](lost-notes-hide-lost-entries.md).

With real processes and two to six nodes, two holes in every log were also combined with an empty disk, an old one, a load, a lost `base` and note, and starts that were cut short. Each time the cluster came back by itself, with every write.

**What no fix can do.** Later entries still need `--roll-back`, which drops them, in two cases. The command says so, and no file is deleted.

- An entry is intact in no log, and some shard has no store that has synced it. Nothing then says what it did to that shard. The later writes may have been computed from it, and may use the ids that it gave to terms.
  Keeping them without it would give a state that never was.
- A change of the layout is intact in no log, and every node's `log/layout` is lost too. Nothing then says which objects are hubs, and so where their entries are, or which tokens were revoked.
