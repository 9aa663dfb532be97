# Two lost object sides were not built again while a hub spread

Status: fixed

Found by: a developer, by reading [the fix for one lost side](lost-side-while-a-hub-spreads.md).

**How it showed.** A hub had been spreading for longer than the stores and the log reach back, and a zone's replicas of two shards each lost all three orderings of the object side. `hexad recover` used neither, although the subject sides held every quad (P68).
It changed nothing. One lost object side was refused too if its folder had also lost the layout, which says what the hubs are. Both have been seen only in tests that were made for them.

**Cause.** Each of the hub's entries is with its object or with its subject, and only a sound object side says which.

**What failed.** A repair was made to put every such entry with its subject, and then with its object. Beside a sound replica of the other shard, either choice gave an object side that differed from the subject side.
A machine's repair cannot know that the plan will keep no such replica from another machine, so that would have traded a refusal for wrong answers.

**Fix.** The plan decides, for all shards at once, and nobody needs to know where the entries were. A report says that a store's repair has lost their places. If the plan cannot reach its commit without such a store, the recovery finishes the spreading itself:

1. It takes one replica of every shard, sound or not, to that commit.
2. It drops every hub's entries from the object side, and writes them again from the same store's subject side (`crates/store/src/repair/hubs.rs`).
3. The first new commit marks every hub as spread. The stores cannot be read at an earlier one, and no replica can replay across it, as with a store that is rolled back.

**Cost.** Only that recovery pays. Every shard is written anew, which needs room for a second copy, and only one replica of each is kept, which the others then copy. A machine whose stores lag behind the kept log needs a copy of it, and the command asks for that with `--log-from`.
No file of a node and no message has changed, so their format numbers stay. A report has one more field. One from an older build is refused as "not a report", and has to be written again.

**Tests.** replicas: `two_lost_object_sides_are_built_again_although_a_hub_spreads`, `a_hub_whose_places_one_store_has_lost_is_exact_beside_a_sound_replica`, `a_lost_object_side_is_built_again_without_a_layout` and
`a_shard_is_not_built_again_from_the_log_across_a_recovery_that_spread_a_hub`. All four fail without the fix.

**Attempts to break it.** A tester killed every node while hubs spread among inserts and deletes, emptied the runs of the object side, and recovered: on real processes, with 2 to 8 shards, trimmed and missing logs, a lagging node, and
recoveries that were killed, undone or repeated. In 16 of 17 runs, up to 226,000 quads matched a model in five shapes of query. The other had lost every `log` folder, and was refused unchanged. 1b3696b refused the same folders in two runs of two.
A recovery during a split was not reached.

**Attempts to break it.** Two simulations in `wreckage.rs` hold up a hub on two to eight shards, among deletions and clears and sometimes with a lagging node, and then empty the object side of most shards. They stop the recovery after a random number of writes, run it again, and compare all six orderings of every replica with what was written.
With no other damage, all of 60 recoveries kept everything, and 20 of them spread the hubs. In 80 seeds with random damage to other files too, and then a second history and recovery, 157 recoveries went ahead, and 46 of them spread the hubs.
74 kept everything, and 83 admitted a doubt or a loss. Two more were refused. None gave a wrong graph.
