# A second recovery could take a wrong layout from the first

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** A cluster was recovered from logs that had lost their Raft snapshots. Later its files were damaged again, including every `log/layout`. The second recovery panicked, or came up without the hubs, so that
entries were on shards where no query looks for them.

**Cause.** A log that begins again had a made-up layout in its snapshot: the founding's version, the recovered placement, and no hubs, tokens or access rules. The recovery's entry was a change from that.

- If the snapshot was lost, the entry was applied to the real founding layout, which it did not fit.
- If the entry was lost, the made-up layout was taken for the cluster's.
- The snapshot's Raft term was made up too. So a store that had not synced since would not have seemed to lead up to the entries. No run showed that.

**Fix.** The snapshot holds the whole recovered layout, and the real term of its commit. The entry is a change that fits both that layout and the founding's (`crates/log/src/recovery/new_base.rs`).

**Cost.** None.

**Tests.** replicas: `a_log_that_a_recovery_has_begun_again_can_be_salvaged_in_turn`, `the_raft_snapshot_of_a_log_that_a_recovery_has_begun_again_knows_the_hubs`.
