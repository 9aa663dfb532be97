# Reports on the cluster are outside the memory budget

Status: fixed

Found by: a developer hunting for breaches of the memory budget.

**How it showed.** Three nodes of 128 MiB had 64 shards, and one was paused. 200 clients asked another for `/admin/cluster` at once, which took it from 7 to 46 MiB. That grows with the nodes and the shards.

**Cause.** Each request held the other nodes' reports while it waited for the silent one. And the answers of `/admin/cluster`, `/admin/shards` and `/metrics` were not counted while they waited for their clients.

**Fix.** At most four requests gather the report at once. The others wait, and share one whose gathering began after they came, so none is stale. The same crowd now adds 3 or 4 MiB. All three answers count as their
connections' buffers until they are sent, so clients that do not read them make way. They wait for no pool, since they are needed most when the pools are full.

**Cost.** While a node is silent and more than four clients ask at once, `/admin/cluster` takes up to 3 s instead of 1.5 s.

**Tests.** memory: `many_clients_that_ask_about_a_cluster_with_a_silent_node_stay_within_the_budget`, and `a_report_counts_as_a_buffer_until_it_has_been_sent` in `crates/server/src/reports.rs`. Both fail without the fix.

**Attempts to break it.** With 400 clients that never read and a paused peer, a tester saw a peak of 59 MiB, against 128 MiB before. With 900 clients, which is over the limit on sockets, and 512 shards it was 87 MiB; 39 of 211 writes then got a 429, and one was reset.
