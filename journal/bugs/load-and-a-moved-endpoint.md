# A load failed once the node that it began at had moved, and took 90 s to say so

Status: fixed

**How it showed.** In seed 21152 of [the check with overlapping faults](../runs/verdicts.md), a load of 870 triples had not ended after 150 s. It was first put down to a crowded machine, but another load
with the same token and priority committed meanwhile. The voters' last snapshot still had it open, as load 318, with its last step at commit 784. None of its heartbeats had reached the log since.
It had begun at node 4. That node got a new peer address 50 s later, and 13 s after that all nodes restarted with the new file.

**Cause.** Since [B1](b1-copy-joins-the-original.md), every call of a load names the peer address of the node that it began at, and a node that does not know that address answers 503. The restart made all of them forget it,
so from then on the load was refused everywhere. Dumps, backups and restores make the same calls.

No wait was without a deadline. But the command tried its step for 30 s, then its abort for 30 s, and then waited up to 30 s for the heartbeat that was being tried. The script stopped it 87 s after the restart.

**Fix.** The first node now names up to eleven of its peers too, and a node accepts a call if it knows any of them. They are members that have connected to it from their registered addresses, which the original's nodes never do to a copy's.
A heartbeat is tried for 3 s, since another follows. So is an abort that comes before any request to commit. One that comes after it is still tried for 30 s, since it tells whether the load committed.

**Cost.** The header grows by about 20 bytes for each node. If the log is out of reach for more than 3 s when a dump ends or a load fails, that load stays open until `load_timeout`, and holds up splits for so long.
If all the named nodes change their addresses during one load, it cannot tell them from a copy, and fails with nothing changed.

**Tests.** membership: `a_load_goes_on_after_the_node_that_it_began_at_has_moved` and `a_command_that_has_failed_does_not_wait_long_to_tell_a_cluster_that_is_gone`. Both fail on bfb194b.
`a_member_that_never_starts_in_the_copy_is_not_taken_from_the_original` still shows that the original refuses a copy's loader.

Seed 21152 was run again with the same settings, once with this fix and once with the correction below. Both runs passed, with three and five moves. A seed does not fix the timing, so the two tests are the better evidence.

**Attempts to break it.** One fault was found. A member that never starts in a copy stays listed there at the original's address. The original's loaders now named that member, so the copy accepted their calls,
and a load could have gone to a copy that answers at one of the original's URLs. The further names now count only if the node has them from its own file or from a connection. The first name counts as it did before.
`a_member_that_never_starts_in_the_copy_is_not_taken_from_the_original` now calls in this direction too, and got a 200 without the correction.

Found by: a developer, by reading (the two faults below, which are fixed).

A copy at one of the original's URLs accepted a load that *began* at such a member. A first name that a node has only from the membership now counts only if
that member accepts the node's greeting, which the original's does not. And a copy that kept peer addresses, as it can in a network of its own, could not be told from the original at all. The header now ends with the first node's newest commit and
its Raft term. [A copy elects in terms of its own](a2-start-without-the-last-copy.md), so each side refuses the other's commit. Both tests in `membership/drill.rs` call in those ways, and each got a 200 without its fix.
A node that cannot tell at once takes up to 2 s to ask, and answers 503 if the log or that member is out of reach.

Addresses alone decide while the two have no commit that differs: before the copy's first election, or if the original has made none since it was imaged. A node that has a member's folder and its peer address then *is* that member,
to loads as to its peers. So B1's rule stands, that a copy's file keeps none of the original's addresses.

Four loads of 60,000 triples and a stalled dump were under way during each of four outages of three nodes: two nodes paused for 6 s, the endpoint cut off for 25 s, all killed for 8 s, and all paused for 22 s.
Every command exited with 0, and every graph was whole. By reading, a lost heartbeat or early abort cannot change what a command reports, and the log does not count its own outage towards `load_timeout`.
The scripts of B1, E1 to E5 and E12 hold, and an honest confined client still loads.
