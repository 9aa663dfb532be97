# F12: ORDER BY on long keys fails on large nodes

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Keys of 80 KB gave a 422 on nodes of 16 GiB, where nodes of 1 GiB answered.

**Cause.** A batch's keys could take 512 MiB, and went in one message.

**Fix.** The cut of F11 counts keys too, and so do the queues of a task's slices. The text that a task fetches or has numbered
also followed the node's memory, and now goes 16 MiB at a time.

**Cost.** As F11.

**Test.** memory: `long_sort_keys_are_cut_into_batches_that_fit_in_a_message`, which fails on 3cbfda1. `F12-long-sort-keys.py`
exited with 1 before, and with 0 now.

**Attempts to break it.** On nodes of 128 MiB, 100 sort keys of 2 MB each got a 422 or a 429 within the budget. Large nodes were
not tried again.

A later attempt found the reverse: a node of 128 MiB with 32 shards gave a 422 for 4,000 keys of 20 KB, where it should spill. However short memory was, every task made a piece with 1 MiB of keys, and required twice that.
Now such pieces together take a sixteenth of the queries' pool (`piece_key_bytes_min` in `crates/exec/src/operator/sort.rs`). That costs more, smaller pieces while memory is short.
`a_sort_on_long_keys_spills_on_a_small_node_with_many_shards` fails without it. A piece has one row at least, so hundreds of tasks with long keys still got a 422. They now [take turns](tasks-crowd-each-other-out.md).
