# Waiting for memory

**Problem.** The main job filled 16 cores at about 1,900 queries/s. Its profile was flat: scans 27%, the allocator 9%, reading terms 8%,
copies 5%, page faults 3%, and no function above 7%. But by instruction it had one cause. The hot ones were prefetches and first reads,
even inside `realloc`, where two loads of jemalloc's own tables took 93% of the function's own time. In a small C program on this VM, a chain of
random reads in 256 MiB took 360 ns a step, and 190 to 210 with huge pages.

## Measuring on a machine at a load of 100 to 250

The same queries cost 7 ms of processor time in one minute and 11 in another. But a query keeps to its zone. So I ran a different
build in each zone of one cluster (50 million triples, no writes), sent all three the same 1,000 to 1,500 queries of the mix in step,
and compared the zones' processor time. The leader's zone costs about 4% more. `cluster up --only` starts one zone.

| against the old build, in another zone | processor time | |
| --- | --- | --- |
| batches of 8,192 rows everywhere | +17% | A join seeks better, the more keys it has at once. |
| batches of 262,144 rows | -3, -4, -11% | Little more than the leader's share, for four times the memory. Not kept. |
| jemalloc caches blocks up to 1 MiB in each thread, and keeps pages for 30 s | +1% | Not kept. |
| huge pages | -1, -3% | **Only a quarter to a half of the heap had them.** Returning freed pages breaks them up. |
| freed pages are never returned | -2, -5, -12% | |
| both | -13, -21% | 97% of the heap had them. |
| a sieve, and columns reserved at once | +6, +3, +3% | `realloc` fell by a third, and the page faults moved to whoever wrote next. |
| those, small batches, and no pages returned | -9 to -18%, and once -3% | |
| **all that, and huge pages** | **-14 to -20%** | |

The fourth row may be why [two](query-profile.md) [earlier](seeking.md#what-did-not) trials of huge pages found nothing. The rows with huge pages
leave out the first 800 or 1,000 queries after a start, which cost 7 to 29% *more*: this VM's host took 14 ms to back a huge page that was new to it.

## What was kept

- **Huge pages, for a node with 1 GiB and 64 MiB for each thread** ([allocator.rs](../crates/hexad/src/allocator.rs), db29d78). The danger is to the
  budget: the kernel fills the holes that returned pages leave in a huge page, and the allocator thinks them returned. So a node returns
  nothing until it first holds 70% of its budget, and from then on gets no new huge pages. The price is that it keeps what it once needed, up to that 70%.
  With the least such budget, 1,536 MiB, `hexad bench --scenario memory` took the largest of six nodes to 1,075 MiB, which is the mark, against
  631 before. That was one run each, with spills limited to 150 MB.
- **A scan gives 4,096 rows at a time, unless a later step seeks** (f19770a). 65,536 rows and their scratch are more than a core's cache, and
  a filter that drops 98% of them gains nothing from having them at once.
- **A sieve of 16 bits a key before a join's table** (742b14a), and **columns reserved at once** (4581f00). Alone they gained nothing, as the table says.
  Without the page faults they show in the profile: finding keys fell from 217 samples of 13,000 to 133, and `realloc` from 715 to 343.

## On 16 cores

Three sittings on VMs of 32 cores, each of three rounds in turn, with 100 million triples and 50,000 triples/s written. Each VM ran nothing else,
but the second lost 27 to 78 s of processor time to its host in each round. None of the checked answers was wrong.

| | busy cores at 1,000 queries/s | its p99, ms | queries/s at p99 under 1 s | queries that failed there |
| --- | --- | --- | --- | --- |
| e083c03 | 9.6, 9.4, 9.8 | 58, 48, 55 | 1,800, 2,025, 2,025 | 0, 49, 0 |
| fe843e6 | 9.9, 9.5, 9.6 | 53, 46, 49 | 1,912, 1,800, 1,912 | 0, 0, 0 |
| the same, with `lto = "fat"` and one codegen unit | 8.9, 9.3, 9.3 | 48, 47, 48 | | |
| | | | | |
| 98f548c, just before these changes | 12.1, 11.3, 11.1 | 85, 79, 67 | 1,425, 1,425, 1,500 | 0, 0, 0 |
| db29d78, just after | 10.3, 10.1, 9.7 | 49, 73, 51 | 1,950, 1,800, 1,800 | 0, 4, 0 |
| the same, without huge pages | 11.0, 10.5, 10.5 | 53, 51, 50 | | |
| | | | | |
| fe843e6 | 9.5, 9.6, 9.4 | 48, 50, 47 | 2,025, 2,100, 2,100 | 0, 0, 11 |
| 5fcfb1d, with these changes | 9.1, 8.2, 8.3 | 47, 39, 38 | 2,250, 2,400, 2,175 | 0, 79, 0 |

- **The gain is 11 to 13% of the processor time, and 7% of the highest rate** on the quiet host; 26% on the busy one. The largest node grew from
  about 800 MB to 1,200.
- **The p99 at 200 queries/s did not move:** 47, 52 and 48 ms before, and 40, 50 and 50 after, over 20 s in the second sitting.
- **fe843e6 was no dearer than e083c03.** Their highest rates overlap, and fe843e6 itself differed as much between two sittings.
- **Fat link-time optimisation** gains about 3%, and took 375 s to build against 143. Not kept.

```sh
taskset -c 0-15 hexad cluster up --dir cluster --nodes 6 --memory 4GiB   # a fresh copy of a loaded folder for each run
bench="taskset -c 16-31 hexad bench --triples 100M --endpoint $(seq -s, -f http://127.0.0.%g:7878 6) --record writes --check 20 --timeout 20"
$bench --rate 1000 --warm-up 12 --duration 15 --traffic-seed 63101   # seeds from 41101, 52101 and 63101, 100 more each round
$bench --mode search --rate 1200 --duration 6 --warm-up 1 --traffic-seed 63102   # from 1800 in the first sitting
```

The second sitting began with `--rate 200 --warm-up 10 --duration 20`, and warmed up for 5 s at 1,000.

## What is left

A small query takes 15 context switches and 47 system calls, 8 of them sends (`perf stat`, two shards, the shared machine). A quarter of its time
is in the kernel. Writing to a socket from the caller's task would save some of that; I did not build it. Nor did I measure an aged store
or many small shards. Their nodes' budgets are often too small for huge pages.
