# F3: repeated DROPs fill a node's memory

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** A node of 128 MiB took 257 MiB for 571 updates of 5,000 `DROP`s each, and more after a restart.

**Cause.** Every shard keeps every clear until a merge after `query_time_max`, and nothing refused more.

**Fix.** Clears may take half of the memory for memtables. Each node says in its status how many more it has room for, as
measured, so a restart, a long dump or a slow merge cannot make the figure wrong. The leader subtracts what it has let in since,
and answers 429 beyond that, for updates, `/store` and loads with `--replace` alike. A quarter of the room is kept for writes with
at most 16 clears. When clears are crowded, a shard merges away those that it used to keep for good, so that the room always comes
back.

**Cost.** Within `query_time_max`, a node of 128 MiB with one shard takes about 190,000 clears, and one of 1 GiB a million; divide
by its shards. A new leader takes 256 until its first review, and holds larger updates for those two seconds. A node's status has
a new field.

**A node that is down.** The leader works its room out from the budget in the layout and from what the others keep. When it
returns, it meets the clears of its whole absence. So a replica waits with further clears while the node holds three times their
share, until older ones are forgotten. Catching up can therefore take several times `query_time_max`. A replica whose shard has
been split meanwhile does not wait.

**Test.** memory: `drops_are_refused_once_they_fill_their_share_of_memory_but_a_few_still_get_through`, which fails on 3cbfda1,
and `drops_are_taken_again_once_the_old_ones_are_forgotten`. `F3-repeated-drops.py` exited with 1 before, and with 0 now.

**Attempts to break it.** A node of 128 MiB was down while voters of 8 GiB took two million clears in 45 s. Nothing counted it,
and it took 91 MiB when it returned. That led to the paragraph above. Its tests are memory:
`drops_are_limited_by_a_small_node_even_while_it_is_down`, which fails without the change, and replicas:
`a_node_that_returns_does_not_hold_the_clears_of_its_whole_absence_at_once`, which was not run without it.

`drops_are_limited_by_a_small_node_even_while_it_is_down` then failed in two runs of four. The running nodes count their clears by memory, so they can hold twice as many as they report, and the absent node's room
was reckoned from that. It is now reckoned from twice the report, and the test is unchanged. While a node is down, the 429 can so come at half as many clears.

Three nodes of 128 MiB with eight shards took 17,000 drops at once, up to the 429, and one was then killed. A `PUT` every three seconds got a 204 for 50 s, and the node peaked at 44 MiB when it returned. But a
cluster whose clears had slowly filled over half of their room refused even a `PUT` when a node went down, until old clears were forgotten. So the doubling is gone again. Instead, every clear is charged
its full 32 bytes, and a node's report is exact (memory: `a_node_that_goes_down_takes_none_of_the_room_that_is_kept_for_a_put`). A node therefore takes as many clears as its capacity says, and no longer up to twice that.

Six clients sent `PUT`s and updates of 1 to 3,000 drops for 50 s to three nodes of 128 MiB with 32 shards, one of which was down for 22 s. They got only 204s and 429s, and no node passed 49 MiB.
All three counted the same triples afterwards, and 1,500 drops were taken again within a second.
