# Fifty hogs, and the short queries beside them

*The turns among long queries have been replaced by [one scheduler](scheduler.md).*

Twelve nodes of 128 MiB and the client share one 8-core VM, with 100 million triples. The command is
`hexad bench --scenario memory --write-rate 0 --rate 40 --duration 60 --param timeout=…`. Each figure is one run, the VM's speed
drifted by a third or so, and the builds between the first and the last were work in progress. The final figures are in
[runs/stress.md](runs/stress.md).

## The problem was larger than we had said

We had measured only the three quickest classes beside the hogs: 192 ms. With all eleven, eight missed their limits.

| p99 in ms, and the hogs' fate | compound star | gene to disease | all paths | 200 / 422 / 429 / 504 | timeout, s |
| --- | --- | --- | --- | --- | --- |
| f6f012b: long after half a second; turns on the same threads | 549 | 13,667 | 92,611 | 0 / 12 / 0 / 38 | 120 |
| ranked turns, a lower memory mark, files removed on another thread | 309 | 6,099 | 54,026 | 0 / 19 / 0 / 31 | 120 |
| threads of low priority; long by forecast, not by age | 97 | 1,107 | 7,795 | 0 / 17 / 7 / 26 | 120 |
| known as long at its first batch; keeps its turn through a call (c5740fc) | 32 | 215 | 3,645 | 3 / 28 / 0 / 19 | 300 |

**Our suspect was the spilling on worker threads, and it was innocent.** We logged every poll of over 25 ms. Storing a batch was not
among the eight costliest kinds. The hogs' own turns were: 3,500 of them, with a mean of 37 ms, on a machine that had twelve
such threads for eight cores. Whatever was queued behind one waited for all of it, at each of a query's hops.

Yielding more often cannot help with that: the kernel shares the cores evenly among the threads of all nodes, and knows nothing of
turns. A thread cannot lower its priority for a while either, since raising it again takes privileges. So the *future* moves, to
threads that stay low. What it spawns stays on the ordinary ones, pings included, or
a starved hog would find all its peers slow.

**Age was the wrong test.** A chain that the hogs had held up for half a second became long, and queued with them. That is the likely way in
which a query of under a second took 90. A task now knows how much of its source it has read, so a scan of 25 million entries is long after 512.

## Memory

Hogs took their large batches in their first millisecond, while they still counted as short, and a batch never shrinks. Short
queries then worked 512 rows at a time, and seven hogs got a 429. Hence the forecast at every batch (8a2d349), a fair part for each long
attempt, and a lower mark for all of them together. For their first eight seconds fifty hogs still fill nine tenths of the pool with
what they *need*. "All paths" is slowest then, and we did not find which holders it is.

## Refusing early

The cross product took 69 s to fill its 4 GiB, and the sort 22. The planner's estimate was no basis for refusing: it can be out
a thousandfold. Progress is evidence. Each batch that is sent says how many times as much its sender expects to send, and a spill that is on
course to pass the quota is refused once it has taken a sixteenth. That takes 3 to 7 s, and 1 to 2. The forecast is rounded down, and is
off under a `LIMIT`. When several spills do not fit together, those above an equal part are refused.

That refused queries that would have fitted: a filter or a join can give all its rows at the start of a scan. Until the scan moves on, this looks exactly like a
cross product, so no better formula can tell them apart. Never refusing early would have brought back the 69 s. So a task also says whether its rows are *even*: whether
no step so far gives more for one row than for another. An uneven forecast counts only once *other* queries have spilled enough to want the room (6fac8b1). Alone, such a query
runs until it fits, fills the quota or times out. A cross product on BSBM's graph still got its 422 after 7 s (one run, on a shared machine); we did not run the fifty hogs again.
An even forecast can still be too high if the longest sort keys come first, or if the rest of a scan is repeats or other graphs.

The star over the type predicate is not refused early. It has 1.6 billion rows. Since `COUNT(*)` ships weights (e78b352) and rows are
packed tighter (323587d), it fits the quota, so it runs for two minutes, and then its *answer* is too large for the spool.

## Three ways in which "oldest first" was not

Huge queries should end one by one, so that some end and few hold disk at once. Ours kept ending together, or not at all.

1. A task gave up its turn for every call to a peer, and went on without one until its next pause.
2. We ranked by expected size, which grew as a query went on. Each fell behind the others just before it would have ended.
3. A task gave up its turn, yielded, and only then joined the line. A yield lasts until the thread has nothing else to do, so the next
   hog ran first, and passed the turn to a third. The queue's own tests were right, and the order was round robin all the same. Of
   twenty hogs that each fit alone, eleven got a 422 at one instant, after 32 s.

After bb94ff7, the twenty that can finish did so one after another, between 50 and 242 s. Alone they take about 7 and 23 s on four threads, so
all twenty cannot fit into 120 s on eight cores beside the stars and the short queries. We therefore gave them the longest
timeout that a node allows, 600 s. With 120 s, some still get a 504.

**Not solved.** With 300 nodes on one machine, short queries beside the hogs still took 1.7 s. That is 600 threads of low priority on 24 cores, and the
hogs' batches are received at ordinary priority; we suspect both, and have shown neither.

Earlier, twelve nodes that each kept to their quota filled the disk that they shared. Spills now stop while there is still room (e17cbf8).
