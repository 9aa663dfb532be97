# A new bug: a query gets a 422 for a disk that fails or is full

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** A node whose disk failed its writes answered a sound query with a 422, "there is no room to spool it: … Input/output error". So did a node whose disk something else had filled, once a query had
spilled 16 MiB there, and no other replica was tried. A 422 tells the client that the request can never succeed (P39, P49).

**Cause.** The spool reported every error of its disk as it does its quota. The spills' check of the free space blamed the query too.

**Fix.** Only the quotas, `spill_bytes_max` and `http.spool_bytes_max`, give a 422. An answer that the disk cannot take gets a 429, as a request body does. A spill that finds the disk nearly full fails as one that cannot be written does, so the query goes to another replica.

At first that answer got a 503. It named no shard, since none was out of reach, and so broke P39: the checker's seed 1003 **failed** on it during `full-disk`. The checker is unchanged.

**Cost.** A query that is too large for every replica's disk, though within `spill_bytes_max`, is tried on each before it gets a 503.

**Tests.** server: `a_disk_that_fails_is_not_held_against_the_request`. exec: `a_disk_that_is_nearly_full_sends_the_query_to_another_replica`. Each fails without its fix, the first with a 422.
The first case, three real nodes of which one fails its writes, no longer gives a 422. The second was not run again on real nodes.
