# L4: Connections are outside the budget, and take a node of 128 MiB to 199 MiB

Status: tried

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
429s. **It is not enough:** a development build still took 137 MiB. Each of the largest commits overdraws the memory for memtables
by 12 MiB for each shard, and what no pool gets cannot cover that as well as all connections.

What is left is shown by tests/known_bugs/L4-every-limit-at-once.py, which is expected to fail.
