# A recovery demanded `--roll-back` after a crash that had lost nothing

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** The power was cut at one of two moments, and `hexad recover` then reported a damaged note:

- A former voter had got its vote back, and had yet to begin its new log.
- A voter was about to remove entries, for those of a later leader or for a Raft snapshot. With `--roll-back`, the recovery then also kept those entries, which may have been refused writes.

**Cause.** A former voter has `log/incarnations` and no log, as has a voter that [lost its log](lost-notes-hide-lost-entries.md). And a voter lowers its note before it removes entries, so for a moment the log is several jobs ahead of
the note, as it is if the note was cut short.

**Fix.** A node that discards its log renames the folder to `log/former-voter`, and then empties it. So no crash leaves a part of a log either. The empty folder goes, durably, once a new log has its note, and before the voter says anything.
A node that has no voter running no longer saves the incarnation of one that surveys it, since that file counts as a sign of a log.

A frame with a lower commit index than the note's was written before that record, and no longer counts as a job that the note lacks. And the note keeps its commit index while a Raft snapshot is installed.
If the crash has taken committed entries, the voter and a recovery now know that.

**What no fix can do.** A crash within the first 56 bytes of a record of the note is still a doubt, if the log has entries that are not known to be committed. Damage to a finished record leaves the same bytes.

**Cost.** One more sync when a log is discarded, and one when it is begun again.

**Tests.** log: `entries_that_a_later_leader_was_about_to_replace_are_no_doubt` and `a_log_that_a_raft_snapshot_was_about_to_replace_still_knows_its_last_commit` cut the power at every write, and both failed before the fix.
replicas: `a_former_voter_that_gets_its_vote_back_has_no_note_to_lose`, which also shows that the doubt comes back without the empty folder.
`a_note_that_is_cut_back_to_a_removal_does_not_hide_later_commits` (log) and `a_former_voter_that_has_voted_again_and_lost_its_log_is_a_doubt` (replicas) show that real losses are still doubts.

**Attempts to break it.** Keeping the commit index brought a new bug. If a segment is an old copy, with entries that a later leader overruled, the note ends with an entry that the log lacks, and only that keeps the voter from applying them.
The voter lowered the note before it removed them. After a crash just then, the note fitted the log, and its commit index vouched for the overruled entries, which the voter applied.
A note that is ahead of its log now stays so until the log has passed it, which also keeps what it knows of the lost commits (log: `overruled_entries_that_have_come_back_are_not_taken_for_committed_while_they_are_removed`, which failed before).

A vote went back to a former voter, and the log of the voter in between was destroyed. The empty folder did not hide that loss (replicas: `a_discarded_log_does_not_hide_that_the_voter_before_has_lost_its_own`).

The same went wrong if the overruled entries were of a later term than those that had replaced them, since the log then did not look short. That is [a bug of its own](overruled-entries-of-a-later-term.md).
