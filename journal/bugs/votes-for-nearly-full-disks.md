# Newcomers whose disks are nearly full get votes, and all writes stop

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** In a variant of [H10](h10-newcomer-without-room.md), on real nodes. Three nodes with 1 to 4 MB free joined three sound ones. From then on every write, load and backup was refused, for good:
"the disks of nodes [4, 5, 6] are full or failing". Without the newcomers the cluster would have gone on.

**Cause.** A voter refuses writes with less than 16 MiB free. But the review gave a vote to any node with a byte free, and took it back only from one with none.
So a voter with a few megabytes left also kept its vote for ever beside a node with room, and left the cluster a fault short, as in [G7](g7-failing-disk-is-never-repaired.md).

**Fix.** The review goes by the voter's limit. A node with less room gets no vote, and a voter with less counts as [full](a-node-that-cannot-write.md).

**Cost.** A new zone whose only node has under 16 MiB free gets no vote, and so is not ready, until it has room. No format changes.

**Tests.** replicas: `newcomers_whose_disks_are_nearly_full_get_no_vote_and_stop_no_write` and `a_voter_whose_disk_is_nearly_full_gives_its_vote_to_a_node_with_room`. Both fail without the fix.

**Attempts to break it.** Three simulated newcomers with 18 MiB free still got votes and stopped the writes, since a new log sets 4 MiB aside and so took them below the limit.
A node now needs 32 MiB to be given a vote, and that is the figure for the cost above (replicas: `newcomers_whose_logs_would_leave_their_disks_nearly_full_stop_no_write`, which fails without that).
Newcomers that fill up later, with the log's entries or with replicas, are full voters like any others: if they are half of the voters, writes are refused meanwhile.

Somebody else gave three real newcomers 34 MiB each. Beside a small log they got votes, and every write was taken. Beside a log of 28 MiB they were such full voters: one write got a 503 that named them,
and the next, 4 s later, was taken, since the log had been trimmed. By reading, a full voter is replaced only if another node of its zone has 128 MiB, so the higher limit cannot leave its vote without an heir.
