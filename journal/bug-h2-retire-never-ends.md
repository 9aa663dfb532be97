# H2: `hexad cluster retire` accepted an order that it could never finish

Status: tried

**How it showed.** Six nodes retired zone c and then zone b. The second command never ended, and did not say why.

**Cause.** Two zones were left with two votes each, and no single step from there keeps both from a majority.

**Fix.** When only one zone stays, the others' votes may go although it then rules; writes wait meanwhile, as they did from one vote in each. A voter of two voting zones that both stay is refused, whatever the number of votes.
A third zone that leaves keeps its vote until the others' retiring voters have handed theirs over. The 202 and the command name what each node still holds, and what that waits for.

**What is left.** While only two zones vote, a dead voter is not replaced. And a retirement still waits, now saying why, for as long as the zone's other nodes are dead or have no room; no command takes it back.

**Cost.** None.

**Test.** replicas: `six_nodes_retire_down_to_one_zone_and_refuse_what_they_could_not_finish`. The reproduction script showed the bug before, and holds now. What is left is shown by `a_dead_voter_is_replaced_while_only_two_zones_vote`, which is expected to fail.

**Attempts to break it.** Three nodes were retired down to one with `--fewer-zones`, and seven down to four under loads. Each command ended. A voter's retirement beside a zone that is down waits for that zone, and says that its vote cannot move yet.
