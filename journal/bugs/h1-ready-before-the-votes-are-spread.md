# H1: every node said `ready` while one zone held half of the votes

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Three nodes grew to six, and all were ready with the votes 1, 1 and 2. Losing the third zone then stopped the log for good.

**Cause.** Readiness asked only whether three zones vote. Votes change one at a time, so they pass through four.

**Fix.** In each zone that has fewer votes than its size calls for, the first member without one says `catching-up`, until it votes or the leader tells it that no vote is coming (`placement/pending_votes.rs`). While a zone has half
of the votes of three zones, its last voter says so too, `retire` goes on waiting, and the leader reviews every 200 ms. The step through four votes is shorter, but is still there: a zone that is lost in it stops the log until it returns.

**Cost.** A few seconds of readiness on one node of each zone.

**Tests.** replicas: `a_cluster_that_grows_is_ready_only_once_any_zone_may_be_lost`, `a_node_is_ready_without_a_vote_if_dead_members_keep_it_from_getting_one`. The reproduction script showed the bug before, and holds now.

**A test that was changed** (J5). The checker's `replace` no longer waits for six votes. It waits for `ready`, and then demands that there are six.

**Attempts to break it.** The first of those tests failed for about one seed in three: all were ready with five voters. The first node to join held nothing yet, and still went by the layout of four members,
in which no vote was due. The leader now tells a node that is due a vote to fetch the layout, at each review. The test then passed for the seeds 0 to 11.

**Attempts to break it.** A zone was killed as soon as `cluster up` had returned, at four, five and seven nodes, and as soon as each of three retirements had. Every write and load went through.

When four nodes in two zones grew by a third zone, `up` returned two seconds before the last vote had moved. It asked each node only until it had been ready once, and the votes went to old nodes.
`/ready` now says when a node `waits_for_votes`, and `up` ends only after a round in which none does (membership: `up_waits_for_the_votes_that_a_third_zone_brings_to_the_other_two`, which finds five voters without that). It costs one more round of questions.
