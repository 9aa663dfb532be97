# L2: replicas that came back from before a split stayed out of service

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** A shard was split, and its three replicas came back as disks from before that. The parent and the log held every write, yet queries got a 503 for good. So they did with one replica, if a hub was spreading.

**Cause.** A half was derived from its parent only if it had no other replica in the layout, and only at the parent's last commit.

**Fix.** A serving replica that no peer can lend is cut from any parent, on its own node or another (`crates/node/src/replicas/parents.rs`). The cut is at the parent's newest commit at which no hub spreads, and
the half replays the rest. A retired replica keeps its history for that. If the half cannot replay, it is cut again once the parent has got further.

If a load has gone into the shard since, or the log has been trimmed past the old disks, no copy of those commits is left. The 503 now says which commits are missing, and names `hexad recover --roll-back`.

**Cost.** A replica that fails to copy asks its peers for their statuses, and all members if none of those can lend.

**Tests.** replicas: `halves_are_cut_again_from_a_parent_on_any_node_if_no_replica_can_lend_them` (three old disks; one old and two empty), `a_parent_is_cut_before_a_hub_that_is_still_spreading`, `a_shard_whose_commits_are_gone_says_so`.

**Script.** It exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** With real processes: three disks from before *two* splits, the second of one half. All three shards came back with every write.
So did a half whose files were zeroed on every replica while the parent was kept. After a later load, the 503 named the missing commits, and `--roll-back` kept all that came before it.
