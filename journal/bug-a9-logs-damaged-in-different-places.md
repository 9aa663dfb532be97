# A9: logs that were damaged in different places stopped the cluster

Status: tried

**How it showed.** One bit changed in each of three logs, each in another commit. The cluster answered 503 for good, although every entry had two intact copies.

**Cause.** A log ended at its first bad frame. The intact frames behind it were set aside, and nobody read them.

**Fix.** A voter that has had no leader for two seconds asks all voters what they have set aside (`crates/log/src/voter/mending.rs`). If those frames and the other logs carry its own log on, it stops, appends them,
and starts again. The survey then decides, as before, whether anything that may have been committed is missing.

Each frame now holds the term of the entry before it, so frames from any files can be chained without a guess (`storage/salvage.rs`). We first tried without that, from the commit indexes in the frames.
It was safe, but at a change of term it could not always tell which entry had filled a hole, and 9 of the test's 60 seeds stayed stopped.

`hexad recover` joins the logs of one machine's folders in the same way (`recovery/joining.rs`). It tries that in copies first, so a refusal still changes nothing. With reports from several machines it cannot, and the nodes must be
started first. An entry that is intact in no log stops the running voters. For what the recovery does then, see the end.

The file `base` holds the Raft snapshot twice, so a flipped bit there no longer costs a voter its log. A voter that has lost it altogether still lends its entries.

**Cost.** Frames are 8 bytes longer, `base` is twice as long, and there are two new messages. The cluster is stopped for some seconds while it mends.

**Tests.** log: `voters_come_back_if_each_entry_is_intact_on_one_of_them` (60 seeds, stopped and running, with up to two thirds of all frames damaged), the rest of `holes.rs`, and the cases of deposed leaders in `salvage.rs`.
recover: `logs_that_are_damaged_in_different_places_are_joined_unless_the_recovery_is_refused`.

**Tests that changed.** `voters_that_have_all_lost_a_record_do_not_go_on_without_it` flipped a random bit in each log, and so demanded this bug. It now damages the same record in each.
`damaged_files_are_kept_for_as_long_as_there_is_no_good_copy` and `a_report_on_a_damaged_log_changes_nothing_and_a_recovery_from_it_must_be_asked_for` now damage both copies in `base`. Their demands are as they were.

**Script.** It exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** Each file of the log was flipped, partly zeroed, cut and deleted on all three nodes at once. No answer lacked a write. Two things were found, and fixed.

- A recovery that was refused because a node still ran had already joined the logs. It now asks first (recover: `logs_are_not_joined_if_the_recovery_is_refused_because_a_node_still_runs`).
- One changed bit in an *old* entry, in the only surviving log or in all of them, cost every write that the stores had yet to sync, although each had an intact copy. `hexad recover` now puts a stand-in in the place of
  an entry that the stores have synced, and keeps the entries behind it (`recovery/skipping.rs`; recover: `writes_after_an_entry_that_only_the_shards_still_hold_are_recovered`). The lost entry's idempotency key is gone, and it says so.

**What is left.** The writes that the stores have yet to sync are intact in the log, and still need `--roll-back`, which drops them, if:

- the entry that is intact in no log changed the layout, as the start and the commit of a load do; or a load that the stores have not synced follows it;
- both copies in `base` are lost on every surviving voter;
- the recovery is made from reports of several machines, or no one log has every entry that the stores lack.

The cluster and the command say so in each case, and no file is deleted.

What is left is shown by tests/known_bugs/A9-lost-entry-changed-the-layout.py, which is expected to fail.
