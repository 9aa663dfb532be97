# What every query pays

**Problem.** A look-up or a star cost about a millisecond of CPU, and the profile was flat: no function of ours took more than 1.3%.

All figures are of six nodes on six cores of a VM, with 30 million triples and no writes, under
`hexad bench --only lookup,compound-star`. They are the CPU time of all nodes, divided by the queries. The VM drifts by a tenth from run to run.

## Where the time went

Shares are from `perf record -g`, with frame pointers. The first column is at 6,000 queries/s and the second at 8,000, each near that build's limit.

| microseconds for a query | before | after |
| --- | --- | --- |
| HTTP, with the kernel's write of the answer | 145 | 110 |
| parsing and lowering | 37 | 39 |
| confirming the snapshot (the control threads) | 121 | 51 |
| the coordinator, and the tasks and dictionary calls on its own node | 281 | 258 |
| tasks and dictionary calls on the other node | 139 | 103 |
| sockets between nodes, waking threads, and tokio | 209 | 173 |
| **all** | **932** | **734** |
| of which the store's seeks and dictionary | about 90 | about 90 |
| messages between nodes | 9.6 | 6.5 |

**The least that it could cost.** One node with one shard, on one core, answers the same queries in about 290 µs. Add 6.5 messages at about 12 µs, and
the floor for this layout with today's single-node code is about 370. The index look-ups, the messages and the write of the answer alone come to 200.

**The rest is cold caches.** The same build takes 1,600 µs a query at 3,000 queries/s and 710 at 8,000. Each wake of a thread runs a long path of code once.
So the cost follows the number of wakes and stages, and not the instructions in any one place.

## What was done

- **A busy node confirms snapshots in batches.** A query may wait 1 ms for every four others that are under way on its node, and at most 4 ms. A lone client never waits.
  The queries of a batch then start together, and a connection for queries lets its thread's other tasks run before it writes, so their messages share system calls.
- **Constants are looked up while the snapshot is confirmed,** since a stored term's id does not depend on the snapshot. That saves a round trip, and the replica keeps no state for it.
- **A task that is alone in its cell is its own head.** That was two jobs, two contexts and an inbox for each task of a small cluster.
- **Equal shards need no table.** Every context filled 8 kB to map buckets to shards.
- **The thread's CPU clock is read only for morsels over 0.4 ms.** It is a real system call, and was 3.5% of the time.
- A query has a task of its own, so that its wakes do not pass through the layers of HTTP.

Together these raised the rate that six cores can serve from about 6,000 to about 8,000 a second. At 3,000 a second they save nothing that we can measure.

## What did not help

| guess | result |
| --- | --- |
| The code is 42 MB, so it misses the TLB. Copy it into huge pages. | 1,275 µs against 1,200 at 4,500 queries/s: nothing. |
| Cache lines bounce between cores. Put all six nodes on one core. | About 1,100 µs for each query served: no better. Pinning each node to a core of its own saved 16%, but leaves a query one core. |
| There are too many threads. Give each node one or two, not three. | 707, 711 and 715 µs. |

Our first profile was of a build with `lto = "off"`, which also stops inlining between a crate's own units. Use `lto = false` for quick builds.

**Whole-program optimisation** (`lto = "fat"`, one unit of code) took the main mix from 6,490 and 6,450 µs to 5,960 and 5,650, and changed short queries by 0 to 6%.
It makes the binary a third smaller. The price is the build, whose last step runs on one core: about nine minutes on 32 cores with line tables, where 04a5ad8 takes two. We dropped the line tables, but could not show that this helps: a build on a busy machine still took twelve.

**Fewer shards help more than all of this.** With one shard in place of two, on the same cores, the varied mix costs 1,720 µs a query where it cost 2,910. The main mix gains only 3%.
