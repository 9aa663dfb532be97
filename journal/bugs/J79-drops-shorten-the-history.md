# J79: many drops cut the history short

**Found by** a review of the journal, and then shown on real processes. After 60,000 drops, a commit that was 16 s old could not be reverted, with `history` at an hour and `query_time_max` at 10 s.

**Cause.** Shards keep clears in memory. Once those took half of their room, the leader raised the floor by `query_time_max`, so that writers would not be refused.

**Fix.** That rule is gone. Clears that do not fit get the 429 that they always got at the limit: a refused write can be sent again, and a lost snapshot cannot be had again.
Not built: turning old clears into tombstones on disk, which would lift the limit. A revert would then still have to know which graphs were cleared.

**Test.** `drops_that_fill_their_share_of_memory_do_not_shorten_the_history`. Two tests that wait for clears to be forgotten relied on the rule, and now set `history` to their `query_time_max`.

**Cost.** With default settings, existing graphs can be replaced at a sixth of the former sustained rate: a million an hour at 1 GiB, divided by a node's shards. That is computed, not measured. `history = "10min"` gives the former rate.
