# The allocator, and the budget that it broke

All figures are from a shared 32-core machine at a load of 100 or more. Memory is little affected by that; times are.

## The problem

Every buffer is reserved before it is filled, and the pools add up to less than the budget. We began with mimalloc,
for its speed, and an idle node took 9.5 MiB. Then the first benchmark under overload showed nodes at twice their
budget, and a 256 MiB node taking writes reached **620 MiB** while its reservations came to 66.

Our guess was a buffer that nobody counted, on the write path. It was wrong. A heap profile (jemalloc's, preloaded
under the system allocator) found **74 MiB** alive at the worst moment, nearly all of it in pools that knew of it. The
rest was the allocator's. A node under load has 30 to 40 threads, memory is allocated on one and freed on another,
and an allocator with a heap for each thread keeps the sum of every thread's worst moment.

## The options

Three nodes with `--memory 256MiB --set threads=8` and 3 million triples. `RssAnon` of the largest, sampled every
50 ms, during `hexad bench --triples 3M --duration 12 --warm-up 0` with `--rate 100 --write-rate 10000` (steady) or
`--mode peak-writes --writers 64`. The six clusters ran side by side, once. Commit 9f4ed7e has all three allocators.

| allocator | steady: MiB | steady: CPU s | peak writes: MiB |
| --- | --- | --- | --- |
| mimalloc | 212 | 9.6 | 614 |
| glibc | 95 | 9.3 | 247 |
| jemalloc, 128 arenas (its default here) | 159 | 9.0 | 371 |
| jemalloc, 4 arenas, pages returned after 1 s | 108 | 9.0 | 155 |
| jemalloc, 2 arenas | 95 | 8.7 | 149 |
| jemalloc, 2 arenas, pages returned at once | 72 | 12.7 | 98 |

`MIMALLOC_PURGE_DELAY=0` brought mimalloc only to 368 MiB. glibc came close to the budget, passed it under overload
(331), and gave little back afterwards.

Sharing arenas is what matters, and at this load it cost nothing that we could measure. Returning pages at once is
the only setting that follows the live memory, and it costs 45% more processor time. So we take both: four arenas that
keep freed pages, and a thread that has them returned at once while the process is above 70% of its budget.

| peak, MiB | peak writes | overload (`--rate 4000 --write-rate 20000`) |
| --- | --- | --- |
| 256 MiB budget, before | 620 | 328 |
| 256 MiB budget | 137 | 176 |
| 128 MiB budget | 95 | 92 |

Fifty sorts, groupings and cross products of 5 million triples, all sent to one of six 128 MiB nodes, took that node
to 83 MiB; 17 finished and 33 got a 422. `tests/tests/interface.rs` now holds a 128 MiB node to its budget under 24
clients. The mimalloc build fails that test at 345 MiB.

We have not measured whether four arenas hold up one node with 32 busy threads on a quiet machine.

## What else the profile showed

- **Connections and waiting requests were not counted**: about 27 KiB for each connection, and 36 KiB of futures for
  each request, 45 MiB in all under overload. A request now reserves 64 KiB before its text, and there is one
  connection for each 256 KiB of budget.
- **Threads cost memory too.** With 32 workers a 128 MiB node still reached 141 MiB. By default there is now at most one
  for each 16 MiB. Setting `threads` higher by hand can break the budget.
- **Waiting hid the refusals.** Queries waited half a second for memory before their 429, so they held every
  connection, and half of the clients heard nothing for 10 s. Now only a few wait, and the rest are refused at once.
- **Large updates could starve**, because small queries overtook them in the pool's queue. Updates now have a line and
  a share of their own (`room.rs`). We made that change from reading the code, and have no clean measurement of it.
- **The guard was not free.** Looking five times a second, it cost 1,000 idle nodes 0.4 cores. A node that holds
  little now looks once a second: 0.1 cores.

Transparent huge pages are turned off, since each would make 2 MiB resident for one byte touched. A node with a large
budget [has them, and keeps its freed pages](waiting-for-memory.md).
