# A new bug: connections keep more than is counted, and preflights take a busy node beyond its budget

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** A node of 128 MiB ran sorts, updates and `PUT`s without a pause. Every few seconds, 2,000 connections each sent CORS preflights with a list of 60 KB, and read nothing. The node took 135 MiB. That needs no credentials.
With 500 connections that mixed these with gzip headers of 190 KB and other long heads, it took 124 and 127 MiB.

**Cause.** A connection with a long head took about twice what was counted, since buffers grow by doubling. A preflight's list was also sent back, and the buffer for the heads of replies never shrinks.
The inflater keeps a gzip header, which was not counted at all.

**Fix.** A preflight with a list of over 4 KiB gets a 431, and a gzip header of over 8 KiB a 400. Buffers count twice in the node's total, so the cache and queries give way sooner (`crates/server/src/connections.rs`).
In five runs with 2,000 connections, the node then took between 96 and 115 MiB. As for [L4](l4-connections-outside-the-budget.md), this is no proof: a connection that is told to close stops counting before it has gone.

**Cost.** A node whose clients hold large buffers has a smaller cache and gives 429s sooner.

**Tests.** memory: `a_long_list_of_headers_in_a_preflight_is_not_sent_back` and `a_long_gzip_header_is_not_kept`, which both fail without the fix. server: `buffers_count_twice_in_the_nodes_total_until_they_are_freed`, which fails with a single count.

**Attempts to break it.** The scripts for E9 and L4 still hold. Before the fix, 25 kinds of stalled or pipelined request, each on 500 connections, took an otherwise idle node to 96 MiB at most.

Somebody else looked for honest clients that are now refused, on a real node. It took gzip with a member for each of 3,000 lines, with 2,000 empty members, with stored blocks and in the form of BGZF, and a preflight that listed 100 headers.
