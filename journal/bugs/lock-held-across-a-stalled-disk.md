# A spill to a stalled disk stops the whole node from answering

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** In a variant of [G2](g2-request-outlives-its-timeout.md). The writes of the entry node's disk blocked, and it was sent a query whose rows spill between two stages. That request outlived its `timeout=`,
and from then on nothing got an answer, not even `/ready` or `/metrics`.

**Cause.** A thread that calls the disk leaves another to serve the sockets. But it held the lock of an inbox, and the other thread waited for that lock with the next batch.

**Fix.** `DiskMutex` waits as a call to the disk does, after 20 ms. It guards the inboxes, a query's temporary terms, and the store's locks that are held across writes. A closure's visited set is dropped outside its lock, since that
removes files. An attempt takes in four batches from other nodes at a time, so that those which wait hold no threads.

Under load, a second way showed: an answer that had been spooled, and could not be read back, never ended. It now breaks off once a read has waited 3 s and the disk is sick. Its `Content-Length` tells the client that it is not whole.

**Cost.** A semaphore for each batch from another node. It was not timed.

**Tests.** repair: `a_node_answers_while_a_spill_blocks` and `an_answer_that_cannot_be_read_back_from_a_stalled_disk_breaks_off`, which both fail without the fix.

**Attempts to break it.** Five clients sent sorts, groups, joins, closures, `PUT`s and updates, most of which spill, to a node of one or two threads in clusters of one, three and six. Its reads, its writes or both were stalled up to five times for 10 s.
Apart from that spooled answer, all of about 1,000 requests ended, and the node had at most 28 threads. The other locks of the engine, the store and the log were read.
For 50 s, the reads or writes of spills and spools on two of six nodes stalled, failed or were slow. Of 57 joins, whole or streamed, 49 were exact and 8 got an explicit error.
