# A voter that lost its log while it ran was no stand-in, and an acknowledged write was lost

Status: fixed

Found by: a tester of the fix for [files that are removed while in use](files-removed-while-open.md), on real processes.

**How it showed.** Node 3 missed a write. `log/voter` was moved away under node 2, and one more update was sent. All three were then restarted, node 1 with its disk unmounted. The cluster answered 200 without
the write. With the logs of nodes 1 and 2 both removed it did the same, and `hexad recover` had no doubt. If the logs were removed while the nodes were stopped, it rightly waited.

**Cause.** Only the start of a process looked whether the log was gone. A voter that noticed the loss started again within its process, and that wrote a new note into the empty folder. From then on nothing showed that
there had been another log. The scrub could always lead there, but that fix made it happen at the next write, before any replica had saved the commit.

**Fix.** Each time a voter starts again within its process, for whatever reason, it first makes the check that a start makes (`is_log_gone`). If the log is gone, the node saves `has_lost_log` in its identity before the
folder is opened, and the voter is a stand-in. The mark is cleared once a quorum has answered a question that was asked after the loss. A log that has lost only some files, or is an older copy, was already
judged by the same scan and survey as at a start.

The check now asks for a note, a Raft snapshot or a segment, and not for any file, since a voter may write its ballot or its commit index into an emptied folder before it notices.

**Cost.** One listing of the folder whenever a voter starts again. If half of the voters lose their logs while they run, the cluster waits, as it does if they lose them while stopped.

**Test.** replicas: `a_voter_that_loses_its_log_while_it_runs_is_a_stand_in_after_a_restart`, `voters_that_lose_their_logs_while_they_run_are_a_doubt` and
`a_folder_that_lost_its_log_while_in_use_is_marked_only_until_a_quorum_answers`. All three fail without the fix.

**Attempts to break it.** A tester of the fix found that a voter also opens its folder to mend its log from the others' damaged files, and did so without the check. One without a leader writes nothing, and so had not noticed that its log was gone.
With a voter that lagged and a disk that was unmounted, the cluster then answered without two acknowledged writes, in three runs of three. The check now comes before mending too
(replicas: `a_voter_that_loses_its_log_before_it_mends_it_is_marked`, which fails without that). The tester's other runs held: nine of the first case, and twelve seeds of removals and kills on three to six nodes.
