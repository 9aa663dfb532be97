# A new bug: threads that stand in during calls to the disk take a node over its budget

Status: fixed

The fix of [G2](bug-g2-request-outlives-its-timeout.md) handed a thread's tasks to a further thread at every call to the disk. Each of those has a stack
and an allocator's cache, which no pool counts. Waiting until the thread had begun ([F9](bug-f9-threads-and-stacks.md)) was not enough:
this run still took a node of 256 MiB to 277 MiB on 20 cores. It took 236 MiB on 3cbfda1.

    hexad-checker run --seed 15006 --faults grow,retire:leader,roll-back:leader-zone,hogs,hogs,hogs \
        --rest-ms 80 --load-triples 900000 --also graphs,loads,copies,timeouts,tokens

A call now blocks its own thread, after it has woken another of the pool to take its tasks and watch the sockets. A further thread is
asked for only if the call would block the pool's last one. That also goes for a query's read that misses the page cache.

The same run then peaked at 225 and 229 MiB, with no violation. When such reads always got a further thread, as on 3cbfda1, it took
237 and 249 MiB. All these runs had their folders in tmpfs. Further threads are still not charged to a pool.

**Cost.** While queries wait for reads, fewer threads compute, down to one. That was not timed on a cold disk.
Each such call spawns two empty tasks. A task that has just yielded on the calling thread waits for the call, for up to two seconds after a read
and six after a write. No format changed.

**Tests.** runtime: `calls_to_the_disk_start_no_thread_while_the_pool_has_one_to_spare` and `blocked_calls_hold_up_no_task_and_no_timer`,
which were not run without the change. repair's `stalled_disk` tests pass unchanged, and the scripts of G1 and G2 exit with 0.

**Attempts to break it.** A disk with nothing cached was stalled 24 times under 20 to 32 clients. No request hung, and a few seconds into each stall the node answered from other replicas.
By reading, a task that had just yielded waited for as long as the disk stalled, since Tokio lets no other thread take it. That could be the task that writes all of a node's query messages to a peer. A node whose disk has stalled now wakes all its tasks
once a second (runtime: `a_task_that_yielded_just_before_a_blocked_call_can_be_woken`, which fails if nothing wakes it). It had not shown in a running node.
