# H2: `hexad cluster retire` accepted an order that it could never finish

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Six nodes retired zone c and then zone b. The second command never ended, and did not say why.

**Cause.** Two zones were left with two votes each, and no single step from there keeps both from a majority.

**Fix.** When only one zone stays, the others' votes may go although it then rules; writes wait meanwhile, as they did from one vote in each. A voter of two voting zones that both stay is refused, whatever the number of votes.
A third zone that leaves keeps its vote until the others' retiring voters have handed theirs over. The 202 and the command name what each node still holds, and what that waits for.

With two votes in each of two zones, a dead voter's vote goes to another node of its zone. A swap is a removal and then an addition, and between them the other zone has two votes of three. That is safe, because the removal needs three of the
four old voters, the leader proposes nothing but the addition after it, and every later entry needs three of the four new ones. So no write is ever committed by one zone.

**What no fix can reach.** With one vote in each of two zones, the survivor is no majority, and cannot tell a dead voter from one that is cut off. An empty node in the dead one's place goes on. A retirement waits for as long as
the zone's other nodes are dead or have no room, since there is nowhere to put the replicas, and says so.

**Cost.** None.

**Tests.** replicas: `six_nodes_retire_down_to_one_zone_and_refuse_what_they_could_not_finish`, and `a_dead_voter_is_replaced_while_only_two_zones_vote`, which was expected to fail until the swap was allowed. The reproduction script showed the bug before, and holds now.

**Attempts to break it.** Three nodes were retired down to one with `--fewer-zones`, and seven down to four under loads. Each command ended. A voter's retirement beside a zone that is down waits for that zone, and says that its vote cannot move yet.

The swap was cut in the middle: the dead voter's zone was isolated, and the zone with two votes of three had to elect a leader again. It took no write, and the swap ended when the cut did
(replicas: `a_zone_that_rules_in_the_middle_of_a_swap_takes_no_write`). A new leader finds the heir in the log's state, and commits only its own empty entry and the addition. Apart from that, no write is acknowledged before two zones have noted it.

Random orders, joins and deaths, each in the middle of the last, were run through the reviews of 100,000 model clusters. About one in 2,000 came to rest with a voter that could never leave, always with two zones left. There are two ways there, and
both hung on real nodes: a dead third zone is retired together with a voter, or a node joins a zone that was to leave. The command now fails, and says that a third zone is needed. The order stands, and ends once there is one.
So the status is a 202 with a header, and not the 409 that it was at first: after a 4xx nothing may have changed (P19).
The tests are node: `every_order_that_is_taken_ends_or_is_known_to_need_a_third_zone`, and membership: `retire_ends_and_says_why_when_a_vote_can_no_longer_change_hands`, whose case had not ended after 35 s before.
While a third zone is only down, the command still waits for it, and says so.
