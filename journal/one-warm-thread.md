# One warm thread

**Problem.** After direct calls and the thinner shell, a short query on six nodes still took 0.7 to 0.9 of bca937f's CPU. The aim was a third, and prototypes had gained 2.2 to 2.8 times.

**Method.** Unless it says otherwise: six nodes with eight threads each, on four cores of a machine with a load of 150 to 300 on 32, 10 million triples, no writes, no LTO, and mix seed 1.
Runs in turn drifted by 30%, so for the options **two or three clusters ran at once on the same cores**, at the same rate. Their ratios then repeat within about 2%. Shared cores keep all caches cold.

[The figures against bca937f](runs/cost-of-a-query.md) are apart.

## Where the time goes

| a short query, at 1,500/s | of the CPU |
| --- | --- |
| the kernel's sends, receives and waits | 25% |
| the voters' control threads, with their part of that: probes, and what idle nodes do | 15% |
| HTTP, of which parsing and binding the plan are 2.5% | 15% |
| planning, dispatching and the answer's text | about 18% |
| tasks, of which the store is about a third | 9% |

No function of ours has 1%. **A function that is one `ret` had 0.4%,** which is 6 µs a query: it has a page of its own, and every allocation calls it. So the time is the processor's wait for code and data, after each wake.
The 3,774 functions that the varied mix was seen in lie on 2,525 pages, among 50 MB. The same build takes 1,400 µs for a short query at 500/s and 560 when saturated.

A short query makes 424 allocations, counting reallocations, from over a hundred places. The largest has 14. They come to 200 kB, and as much again is copied in pieces of over 512 bytes, mostly futures.
The prototypes had plans written by hand, and no budgets, routing, admission or retries. Each of those is now a percent or two of cold code. **We found no single thing that ate their gain.**

## Options

| | CPU of a short query | of the varied mix | |
| --- | --- | --- | --- |
| **Ready tasks wait for the thread that is awake** | 0.97, 0.96, 0.98 | 0.95, 0.94 | kept |
| and [running ahead](running-ahead.md) | 0.99, 0.95, 0.94 | 0.92, 0.90 | kept |
| Linking the sampled functions side by side | 0.94, 0.89, 0.94 | | Their names hold hashes, so the list is good for one compiler and profile. Tried on the seed that it was made from. |
| Mapping the binary's file with huge pages | 0.96, 0.96, 0.95 | | It took ext4's large folios, and dropping the file from the cache first. Without that: 1.03 to 1.04. |
| Both of those | 0.89, 0.88, 0.90 | | |
| Copying the code into huge pages of each process | 1.18, 1.18, 1.15 | | We take the cause to be that nodes no longer share it in the caches. |

The [switches and the code for huge pages](variants/one-warm-thread) are kept. The order of functions was given to `lld` as `--symbol-ordering-file`.

**The queue.** Tokio wakes a second thread when two tasks are ready, or after three have run in a chain. That thread mostly finds nothing, and then waits on the sockets in place of the first. So a query's steps wander among threads.
[Now](../crates/runtime/src/run_queue.rs) a second is woken only when a task has waited 250 µs, or before a thread blocks. That number was not tuned.
With running ahead, a short query's `futex` calls fell from 4.1 to 1.8, its `epoll_wait` from 8.7 to 7.6, and its ordinary threads' context switches from 7.8 to 5.4.

On 16 quiet cores, where a thread can stay warm, it gains more. These are short queries on 3 million triples, for 2 s each, in turn:

| | at 4,000/s: CPU, ms | median, ms | p99 | at 24,000/s: CPU | median | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| tokio's scheduler | 1.06, 1.04 | 1.72, 1.67 | 3.7, 3.7 | 0.54, 0.54 | 7.0, 7.0 | 13.5, 13.6 |
| the queue | 0.87 | 1.71 | 4.4 | 0.48 | 8.1 | 15.1 |
| and running ahead | 0.93, 0.87 | 1.79, 1.62 | 5.0, 4.7 | 0.50, 0.48 | 8.6, 8.1 | 18.7, 15.0 |

**So the queue saves 11 to 17% of the CPU, and adds about a millisecond to the p99.** Running ahead saves nothing there, since a round trip on loopback is next to nothing.
One earlier set on 20 million triples gave 0.92, 0.79 and 0.86 ms at 4,000/s, and 1.63, 1.48 and 1.63 for the varied mix at 2,000/s.
It began with 24,000/s on nodes that had just started, and **there the queue was worse:** a p99 of 379 and 427 ms against 39, with no error. All three were still working off a backlog. We did not repeat that.

- Two ways to steer tokio's own scheduler were dropped on reading it. Handing wakes on one at a time stops at its limit of three. Holding spare threads in `on_thread_park` leaves them counted as searching, and wakes from other pools would be lost.
- The first version started a task of tokio's for each wake. Among 133 nodes, where nearly every wake has one task, that alone was 3.5% of the samples. Runners now rest.
- Only one further runner is called at a time. Lest all wait for a thread that has lost its core, that lapses after 2 ms. This came from reading the code, after the figures above.
- **The price:** a task that computes without a checkpoint now holds up all that became ready with it, until something else wakes a thread. Before, it held up one.

Boxing the dispatcher's future takes 4.7 kB out of each level of the planner's. By the bytes that is under 1%, and it was not timed alone.

## Sixteen shards in one process

They took 1.32 to 1.46 times the CPU of one. Of the difference, about a third is in the operators, where the same keys are sought in sixteen small batches and grouped twice. A ninth is the cache of text, which small batches use and large ones bypass.
The rest is a task's own cost, and cutting rows up for the next stage. Only one task for all of a node's shards would remove that. Not built.

## The roofline

A short query has 8.5 messages between nodes, six of them for its snapshot, and one exchange with its client. With a send and a receive for each, that is **19 system calls before any wait**, so 15 needs shared rounds.
The kernel's part of them is a quarter of today's CPU, and the store's a thirtieth. That is the floor for a lone query, and we are 3.5 times above it.
In the varied mix, with its chains, the kernel has a fifth of the time and the store a tenth, so that is about 3 times above its floor.

An idle node of 133 takes 3 ms a second, an eighth of it for parsing its identity file, which grows with the cluster. That was left.

What is left for a query is a build guided by a profile, which we did not try, and waiting for company at low rates, which would buy CPU that is not needed then with latency that is.

## Tasks that outlived the threads

Tokio drops its tasks when it shuts down, and at first nothing dropped ours. A node that was stopping, and waited up to 3 s for a blocked log, kept its sockets open and answered nothing on them.
`a_node_that_stops_writes_its_waiting_lines_and_counts_those_that_it_dropped` failed once in a busy run of the suite, and then in 18 of 30 runs side by side, against none before the queue.
Tasks that are ready or woken after the shutdown are now dropped on a thread of their own. A list of all live tasks would do it too, for a lock at each task's start and end.
