# A9: logs that were damaged in different places stopped the cluster

Status: fixed

**How it showed.** One bit changed in each of three logs, each in another commit. The cluster answered 503 for good, although every entry had two intact copies.

**Cause.** A log ended at its first bad frame. The intact frames behind it were set aside, and nobody read them.

**Fix.** A voter that has had no leader for two seconds asks all voters what they have set aside (`crates/log/src/voter/mending.rs`). If those frames and the other logs carry its own log on, it stops, appends them,
and starts again. The survey then decides, as before, whether anything that may have been committed is missing.

Each frame now holds the term of the entry before it, so frames from any files can be chained without a guess (`storage/salvage.rs`). We first tried without that, from the commit indexes in the frames.
It was safe, but at a change of term it could not always tell which entry had filled a hole, and 9 of the test's 60 seeds stayed stopped.

`hexad recover` joins the logs of one machine's folders in the same way (`recovery/joining.rs`). It tries that in copies first, so a refusal still changes nothing. With reports from several machines it cannot, and the nodes must be
started first. An entry that is intact in no log stops both, even if the stores have synced it. The recovery then goes on from the stores, and says that later writes may be lost.

The file `base` holds the Raft snapshot twice, so a flipped bit there no longer costs a voter its log. A voter that has lost it altogether still lends its entries.

**Cost.** Frames are 8 bytes longer, `base` is twice as long, and there are two new messages. The cluster is stopped for some seconds while it mends.

**Tests.** log: `voters_come_back_if_each_entry_is_intact_on_one_of_them` (60 seeds, stopped and running, with up to two thirds of all frames damaged), the rest of `holes.rs`, and the cases of deposed leaders in `salvage.rs`.
recover: `logs_that_are_damaged_in_different_places_are_joined_unless_the_recovery_is_refused`.

**Tests that changed.** `voters_that_have_all_lost_a_record_do_not_go_on_without_it` flipped a random bit in each log, and so demanded this bug. It now damages the same record in each.
`damaged_files_are_kept_for_as_long_as_there_is_no_good_copy` and `a_report_on_a_damaged_log_changes_nothing_and_a_recovery_from_it_must_be_asked_for` now damage both copies in `base`. Their demands are as they were.

**Script.** It exits with 1 on 3cbfda1, and with 0 now.
