# F3: repeated DROPs fill a node's memory

Status: fixed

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

**Limit.** A node that does not answer is not counted, or no graph could be dropped while one is down. When it returns it replays
the clears that the log has kept.

**Test.** memory: `drops_are_refused_once_they_fill_their_share_of_memory_but_a_few_still_get_through`, which fails on 3cbfda1,
and `drops_are_taken_again_once_the_old_ones_are_forgotten`. `F3-repeated-drops.py` exited with 1 before, and with 0 now.
