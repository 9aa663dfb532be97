# L4: Connections are outside the budget, and take a node of 128 MiB to 199 MiB

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

4,000 peers' connections that stalled within a small frame took a node of 128 MiB to 199 MiB. Unfinished TLS handshakes, which need no credentials, held 48 MiB. Nothing limited peers' connections, or counted what TLS buffers.

Each connection to or from a peer is now charged 4 KiB, or 12 KiB with TLS, and also the TLS record and the frame that it is in the middle of. When they pass an eighth of the budget, those on which nothing has moved for longest are closed
(`crates/runtime/src/network/sockets.rs`). A handshake on either port is ended after 12 KiB. A client's unfinished record counts against the limit on connections' buffers. TLS keeps 16 KiB of unsent bytes in place of 64.

Beyond the first 2 MiB, what they hold is also taken out of the pools of the cache and of queries. In the reproduction, the node peaked at 36 MiB.

Costs: a node whose budget is too small for its peers closes and dials connections again and again, and says so in its log; a request that was on such a connection fails and is tried again. It is not refused at the start. No format changed.

Tests: `idle_and_stalled_connections_make_way_for_one_that_is_in_use` (runtime) and `an_overlong_tls_handshake_is_ended_and_not_kept` (access). The reproduction script exited with 1 before, and exits with 0 now.

**Attempts to break it.** A node of 128 MiB with TLS ran sorts, groups, deep queries, the largest updates and `DROP`s without a
pause, which took it to 107 MiB. Then 600 clients stalled in their heads, and 1,200 connections of peers in a frame. It took 120,
146 and 150 MiB in three runs. That is why the connections are now taken out of the pools (runtime:
`many_connections_take_their_memory_out_of_the_pools`), which gives a node with hundreds of peers a smaller cache and earlier
429s. That was not enough: a development build still took 137 MiB. Each of the largest commits overdrew the memory for memtables
by 12 MiB for each shard, and what no pool gets could not cover that as well as all connections.

## The second fix

**Commits.** A commit that overdrew its pool became a memtable, and was flushed at once. But a query that began in between kept
that memtable for as long as it ran, so the overdraft had no bound. All shards together may now overdraw the pool by a quarter. A commit that
needs more is never a memtable: it is sorted for one ordering at a time and written as runs, by one shard at a time.

**One total.** The limits of the pools, the connections, the queues and the threads add up to far more than 128 MiB, and cutting each until
they did would have left too little for any of them. They are now all counted in one total (`crates/runtime/src/memory.rs`). Its ceiling is 107 MiB of 128, and
210 of 256. At the ceiling the cache gets no more than a quarter of its pool, queries no more than half of theirs, and peers'
connections are closed down to a quarter of their share. Near the budget, the allocator's guard adds whatever is resident and was not counted.
A heap profile of this case showed why that is needed: the clients' read buffers had twice their counted size, and a manifest with many clears took 11 MiB
while it was encoded.

This is not a proof. What a query holds is not taken back, and the parts that never give way could in theory fill the budget by themselves.

**Cost.** A node at its ceiling has a smaller cache, and spills and gives 429s sooner. Queries wait for the disk when a commit is written as runs.
If the disk is full as well, the replica falls behind until there is room, where it used to keep one more commit in memory. No format changed.

**Tests.** memory: `a_busy_node_on_which_clients_and_peers_stall_stays_within_its_budget` is the former expected failure. It depends on the machine's speed
whether it shows the bug: on four busy cores 41fd22b passed it too, with 103 MiB, where a development build with the fix took 96. The others do not depend on
time. store: `commits_that_find_no_memory_are_exact_through_crashes_and_no_snapshot_keeps_them_in_memory`. runtime:
`the_cache_and_queries_give_way_to_overdrafts_and_to_what_no_pool_holds`, `a_shortage_leaves_queries_half_of_their_pool_and_its_end_wakes_those_who_wait_for_more` and
`on_a_node_that_is_short_of_memory_they_keep_only_their_guaranteed_part`.
