# B4: A folder from another history is accepted, so that nodes disagree or one history destroys the other

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** All disks were restored from a snapshot and took new writes, and then one node got its newer disk back. It joined and gave other answers than the rest, or deleted the only copy of its writes.
An image of a lone voter that had reached a later layout made the up-to-date nodes take its history.

**The cause.** A commit was known by its number. Both histories elected in the same next term, trimming forgot the terms, a replica's check passed whenever the log could not say, and a layout was taken for its higher number alone.

**The fix.** A commit is named by its number and its term.

- Two histories share no term ([A2](a2-start-without-the-last-copy.md)). The log's state keeps the term of every commit, so every Raft snapshot has them. The saved layout has them too, and a store's manifest had them already.
- Each node keeps one `History` of all that it holds or has heard of. It reads that from its stores, its layout and its log before it uses any of them, and extends it before it acts on a probe, a layout, a feed or a snapshot.
- The handshake compares the two histories (`network/forks.rs`). The first plan was a check at each use of a folder: reads, loans, layouts, votes, snapshots, deletions. One check at the door covers those, and the next one too.
  A peer that is ahead cannot be judged yet, so its connection is closed as soon as this node goes on to other commits.
- A replica serves nothing until a quorum has answered its node. Otherwise a peer that is as new to the log could read it.
- A running quorum in two zones goes on, and the other node stops. In every other case those that serve stop and the rest wait. A survey also compares what each member has seen with the whole of the newest log.
- `hexad recover` compares folders by the whole table of terms, so it refuses two histories after a trim too.

**What it cannot do.** A folder that does not know any of its own commits after the fork to be committed looks like a deposed leader's, and those entries are replaced. A voter notes a commit 20 ms after it,
or with its next entry. A store from an earlier *epoch* that is copied into a recovered folder is recognised only where the log's terms cover it.

**The cost.** The formats of the Raft snapshot, the saved layout, the handshake and the probe change. The state grows by 16 bytes for each election. A restarted node's replicas serve one round trip later, and a voter reads its log twice
at a start. A foreign folder keeps a cluster from starting until it is moved aside, and stops one whose voters are in one zone.

**The tests.** replicas: `a_folder_of_another_history_does_not_start_beside_a_quorum_and_no_file_changes`, `a_folder_of_another_history_answers_nothing_and_stops_on_first_contact`,
`at_a_cold_start_on_two_histories_all_wait_until_one_is_moved_aside`, `a_recovery_refuses_folders_of_two_histories_although_the_log_has_been_trimmed`. Each fails without the fix. The reproduction script showed the bug on `3cbfda1`, and holds with the fix.

**Found on the way.** `full_or_failing_disks_refuse_writes_serve_reads_and_recover` began to fail, since another node now came to lead. A leader whose disk failed passed on the lead although half of the disks had failed too, and
no election could follow. Its followers had had nothing to sync, and so had not noticed. It now gives them an empty entry first. The test is unchanged.

**Attempts to break it.** With real processes, after a fork of three nodes: two newer disks beside one of the second history; only `log/`, or only `log/voter/`, from the other history; a newer disk whose log is damaged before the fork,
alone and with holes in the other two logs, so that they would mend from it; and a newer disk beside an empty one. No node gave a wrong answer, and no copy of the first history's write was deleted.
