# A new voter held a purge up for good

- **Found by** an independent test of purges.
- **Showed** as "the commit log has yet to be trimmed" without end, if a cluster grew to three zones, or zones rejoined after a recovery, during a purge's last step. The new voter's log kept the erased text.
- **Cause.** A node stopped cleaning at its first look that found nothing. That came before it had a vote, and the leader then sent it old entries. Only a node that is cleaning asks for a trim.
- **Fix.** A node looks again once its voter has caught up, and whenever it tells a purge of an old file. It stays ready meanwhile, since that purge has not returned.
- **Test.** history: `it_ends_although_nodes_get_their_first_vote_during_its_last_step`.
- **Cost.** After a cluster's first purge, each node reads its log's status from memory twice a second.
- **A flaky test on the way.** `a_node_that_was_away_answers_no_query_until_it_has_purged_itself` once lost the node that it had just paused. It ran `cluster up` in a thread, and the kernel sends SIGHUP to a stopped process group whose parent exits.
  [That was confirmed later](paused-node-hung-up.md). With the launcher ended first, it still failed on 1e4bca27.
