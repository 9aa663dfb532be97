# B3: old disks of the former voters went on as a cluster of their own

Status: tried

**How it showed.** Three nodes were imaged and grew to six voters. After a power cut the first three started on their images, answered without five acknowledged writes, and acknowledged five that were then lost.

**Cause.** A start heard only from the voters of the folder's own layout. It waited for other machines of the file only if the cluster had once had a single zone.

**Fix.** Votes go either to machines that the image does not know, or to members that it does, and there is a wait for each.
Before it opens its folder, a voter waits for every machine that the file lists and the newest layout among the answers lacks (`membership/witnesses.rs`). Any answer counts, and brings that node's layout version, below which the log does
not go on. Nobody waits for a node that was retired (`Layout::departures`) or given up by a recovery, and a member that is in touch with a leader ends the wait.
And a survey that has no admitted majority waits for each voting zone's *heir*: its first member that serves a replica and has never had a vote. (One that lost its vote may be dead for good.)

The heir is derived from the layout, and votes are not confined to it, as the design had it. A running heir saves the newer layout whoever gets the vote, and a dead one would have had to be replaced by another that the image does not know
either. So the limit is the same: every node that the start waits for is an image, empty, or down since then. A zone that has no such member has no heir.

**Cost.** A cold start waits for a listed machine that has not joined yet, and for up to one more node in each zone. The 503 names them. The layout has one more field.

**Tests.** replicas: `old_disks_of_the_founders_wait_for_the_machines_that_joined_since`, `old_disks_of_former_voters_wait_for_the_members_that_their_votes_went_to`. The reproduction script showed the bug before, and holds now.

**A test that was changed.** `a_folder_from_when_the_cluster_had_shrunk_to_one_zone_waits_for_the_zones_that_joined_since` demanded a cold start without node 4, which the file lists but which never ran. It now demands that the start
waits and names node 4, then starts that node, and checks as before.

**A fault of this fix.** At first an answer from a node of another cluster counted too. In seed 20563 of the simulated operator, a smaller cluster's folders were mounted on half of the machines, heard from the other half, and served their own data.
Such an answer no longer counts (replicas: `the_folders_of_a_smaller_cluster_do_not_start_on_the_word_of_this_ones_machines`).

**Attempts to break it.** The images waited while the later machines were paused, and while one of those answered from an empty folder. Two ways through were found, both with `voters_max = 3` on six nodes, and in both the
images answered from old data and acknowledged writes. Members that held no replica when the images were made were no heirs: now one that has never held any is
(a second case of `old_disks_of_former_voters_wait_for_the_members_that_their_votes_went_to`). And a member that had once lost its vote was never an heir again: now it is, from when it begins to serve a replica
(`old_disks_wait_for_former_voters_that_have_come_back`). So a cold start can also wait for an idle member, and the layout has one more set of nodes.

**What is left.** A member that lost its vote or its last replica, and has not begun to serve one since, is taken for dead although it may run and be given a vote. If all members without a vote are such, images of the voters wait for
nobody, and serve their old data until they meet the others. The leader would have to record in the layout that such a member answers it again. Nor is a member of a zone without a vote an heir: waiting for one
kept a copy of a cluster from starting without that zone.

What is left is shown by tests/known_bugs/B3-votes-return-to-idle-former-voters.py, which is expected to fail.
