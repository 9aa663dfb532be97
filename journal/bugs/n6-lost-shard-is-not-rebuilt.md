# N6: a lost shard was not rebuilt although its zone had room, and nothing said why

Status: fixed

Found by: a run on 399 machines.

**How it showed.** Each machine had 14.9 GB free. Two lost shards of 10.8 GB were not being rebuilt 105 s after their nodes were given up, and the leader's log was silent.

**Cause.** Two rules for one question. The node that copies asks for 1.25 times the shard's size, but the leader's review asked for twice, as it does for a split. A shard that fitted nowhere was skipped without a word.

**Fix.** A node with twice the size is still preferred. If there is none, and the zone has no other replica that stays, the idle node with the most room builds it, by the copier's own rule (`bytes_to_copy`).
Moves for balance, further copies and splits still need twice the size, since nothing is at risk while they wait.

After each review the leader works out which shards a zone still lacks, and why: no node is ready, no replica is sound, there is no room, or another copy comes first (`review/stalls.rs`).
It logs each zone's reason once, when it begins. Its `/ready` carries them to `hexad cluster status`. They are grouped, because a dead zone lacks every shard.

**Not chosen.** One threshold of 1.25 for everything would crowd a disk while a neighbour has plenty, and for mere balance.

**Tests.** node: `placement::review::tests::room`, and in `replicas`, `a_lost_shard_is_rebuilt_in_less_than_twice_its_size_and_until_then_the_leader_says_why_not`, which has the 1.38 times of that run.

**What remains.** Rebuilding in parts, and the alert, came [later](../repair-at-size.md). A node that is full but alive is still relieved only by one with twice the room. The large run was not repeated.
