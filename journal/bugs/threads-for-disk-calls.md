# A new bug: threads that stand in during calls to the disk take a node over its budget

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

The fix of [G2](g2-request-outlives-its-timeout.md) handed a thread's tasks to a further thread at every call to the disk. Each of those has a stack
and an allocator's cache, which no pool counts. Waiting until the thread had begun ([F9](f9-threads-and-stacks.md)) was not enough:
this run still took a node of 256 MiB to 277 MiB on 20 cores. It took 236 MiB on 3cbfda1.

    hexad-checker run --seed 15006 --faults grow,retire:leader,roll-back:leader-zone,hogs,hogs,hogs \
        --rest-ms 80 --load-triples 900000 --also graphs,loads,copies,timeouts,tokens

A call now blocks its own thread, after it has woken another of the pool to take its tasks and watch the sockets. A further thread is
asked for only if the call would block the pool's last one. That also goes for a query's read that misses the page cache.

The same run then peaked at 225 and 229 MiB, with no violation. When such reads always got a further thread, as on 3cbfda1, it took
237 and 249 MiB. All these runs had their folders in tmpfs.

**Cost.** While queries wait for reads, fewer threads compute, down to one. That was not timed on a cold disk.
Each such call spawns two empty tasks. A task that has just yielded on the calling thread waits for the call, for up to two seconds after a read
and six after a write. No format changed.

**Tests.** runtime: `calls_to_the_disk_start_no_thread_while_the_pool_has_one_to_spare` and `blocked_calls_hold_up_no_task_and_no_timer`,
which were not run without the change. repair's `stalled_disk` tests pass unchanged, and the scripts of G1 and G2 exit with 0.

**Attempts to break it.** A disk with nothing cached was stalled 24 times under 20 to 32 clients. No request hung, and a few seconds into each stall the node answered from other replicas.
By reading, a task that had just yielded waited for as long as the disk stalled, since Tokio lets no other thread take it. That could be the task that writes all of a node's query messages to a peer. A node whose disk has stalled now wakes all its tasks
once a second (runtime: `a_task_that_yielded_just_before_a_blocked_call_can_be_woken`, which fails if nothing wakes it). It had not shown in a running node.

## Counting the threads

The two long runs that had passed the budget were repeated on 41fd22b, on a machine with more than ten times as much work as cores.
Seed 5006 peaked at 170 of 256 MiB, with no violation. Seed 13004 peaked at 157 MiB, and failed for another reason: four of the six exports at its end
had not finished after 180 s ([I2](i2-export-on-busy-cores.md)). Its first command was not recorded in full, so it got the `--rest-ms 80 --load-triples 900000` of 5006.

But a node of 128 MiB with 32 shards, four bulk loads, two dumps, large updates and three heavy queries took 150 MiB. The allocator's statistics for a similar load
showed why threads cost so much: **their caches of freed allocations held 47 MiB**, a megabyte for each, where all live data came to 37 MiB. And 38 MiB of freed pages waited to be returned,
since the one thread that returns them shared four cores with fifty that freed them.

- On a node too small for huge pages, a thread now caches allocations of up to 1 KiB, in place of 32 KiB. The caches then held 2 to 4 MiB.
- Near the budget, a thread that frees 16 KiB or more returns those pages itself.
- Every thread of a pool counts 512 KiB, the stack that it may keep, towards [the node's total](l4-connections-outside-the-budget.md#the-second-fix).
  So the cache and queries give way to threads that wait for the disk.

The load that took 150 MiB then took 91. Seed 15006 peaked at 159 MiB, with no violation.

**Cost.** Allocations above 1 KiB take a lock of one of four arenas, and near the budget large ones cost a system call. That was not timed. In that load, 147 of 620 heavy queries got a 429, where 3 of 677 had; the
second run had the allocator's profiler on, and so was slower too.

**Test.** hexad: `the_guard_counts_threads_and_whatever_else_is_resident_against_the_budget`. No test measures the threads' caches.
