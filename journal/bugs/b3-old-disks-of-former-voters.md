# B3: old disks of the former voters went on as a cluster of their own

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Three nodes were imaged and grew to six voters. After a power cut the first three started on their images, answered without five acknowledged writes, and acknowledged five that were then lost.

**Cause.** A start heard only from the voters of the folder's own layout. It waited for other machines of the file only if the cluster had once had a single zone.

**Fix.** Votes go either to machines that the image does not know, or to members that it does, and there is a wait for each.
Before it opens its folder, a voter waits for every machine that the file lists and the newest layout among the answers lacks (`membership/witnesses.rs`). Any answer counts, and brings that node's layout version, below which the log does
not go on. Nobody waits for a node that was retired (`Layout::departures`) or given up by a recovery, and a member that is in touch with a leader ends the wait.
And a survey that has no admitted majority waits for every member that could be given a vote (`Placement::possible_voters`): all but those that are being retired, and those that are *given up*. The leader records a member as given up
when it has been silent for `dead_after`, before it takes its replicas or its vote. It takes that back as soon as the member answers, before it gives it anything, and the member is not `ready` until then.

**Cost.** A cold start waits for a listed machine that has not joined yet, and for every member that was alive, or for an empty node in its place. The 503 names them. In a cluster of up to nine nodes in three zones, with the default
settings, the first fix had cost that already. A node that returns after `dead_after` is ready up to one review later. The layout has two more sets of nodes, and the folder's format has changed.

**Tests.** replicas: `old_disks_of_the_founders_wait_for_the_machines_that_joined_since`, `old_disks_of_former_voters_wait_for_the_members_that_their_votes_went_to`,
`old_disks_wait_for_former_voters_that_have_come_back`, `old_disks_wait_for_former_voters_that_have_come_back_and_hold_nothing`, `old_disks_wait_for_zones_that_had_no_vote`,
`old_disks_do_not_start_on_the_word_of_members_that_have_been_down_since`, `a_cold_start_waits_for_a_member_without_a_vote_unless_it_was_given_up_or_has_a_stand_in`. The reproduction script showed the bug before, and holds now.

**Tests that were changed.** `a_folder_from_when_the_cluster_had_shrunk_to_one_zone_waits_for_the_zones_that_joined_since` demanded a cold start without node 4, which the file lists but which never ran. It now demands that the start
waits and names node 4, then starts that node, and checks as before. And `a_member_that_never_starts_in_the_copy_is_not_taken_from_the_original` demanded a cold start without a living member of a zone without a vote,
which is this bug. That member is now given up before the copy is made, and the checks are the same. For the same reason the log's `every_voter_can_be_replaced_dead_or_alive`, which has no reviews,
now records its former voters as retiring or given up before it starts without them.

**A fault of this fix.** At first an answer from a node of another cluster counted too. In seed 20563 of the simulated operator, a smaller cluster's folders were mounted on half of the machines, heard from the other half, and served their own data.
Such an answer no longer counts (replicas: `the_folders_of_a_smaller_cluster_do_not_start_on_the_word_of_this_ones_machines`).

**A first fix that was not enough.** It waited for one member in each voting zone, its *heir*, and guessed from the layout who was alive. That kept large clusters from waiting for every machine, but there were four ways through:
the votes went to members that had never held a replica, to members that had once lost a vote, or to a zone that had none, or the heir was down when they moved. Any one member can become the whole cluster once the others are retired,
and none can be ruled out in advance, since the rest may die. So no smaller set than all of them will do.

**What no fix can reach.** The images still go on if every member that their layout takes to be alive answers, and none knows better. The votes have then gone to nodes that were given up or retired when the images were made,
or that neither the layout nor the file knows. Every disk and every message is exactly what it would be after a power cut at that moment, with those machines gone for good. A cluster that has replaced a dead machine must start without it,
so these nodes start too. They stop when they meet the others, and keep their files ([B4](b4-two-histories-mix.md)).

**Attempts to break it.** No lost write or old answer was found. Real clusters of 12 and 30 nodes were stopped and started while they grew, after it, after a rolling restart, after two retirements, without a zone that had been given up,
with empty nodes for one member and for a whole zone, and after recoveries from all folders but one and from one zone. Each served within 5 s. Without a living member or zone they waited, and for a single member, both the 503 and `hexad cluster status` named it and the three ways on.

One new hang was found, which is [fixed](second-voter-waits-for-a-silent-member.md).

Three later attempts did get old answers, and are fixed: with [newer nodes that had lost their layouts](newer-node-without-its-layout.md), with [a retired node that had joined again](old-disks-beside-a-returned-node.md),
and with [a replaced half of the voters](replaced-half-and-old-copies.md). Some 700 simulated clusters of one to eleven nodes in one to five zones grew, shrank and split at random, and then started on old, empty and partly emptied folders,
while the one node that was sure to have every write came and went. None answered without a write.
