# Where a query's time goes

`perf record` on six nodes with 100 million triples, under the main job's mix at 400 queries/s without writes, on an 8-core VM.
Each line is one run of 8 seconds, and VMs drift by 20% or more from minute to minute, so only the large steps mean anything.
The runs in turn are in [benchmarks.md](runs/benchmarks.md).

| build | CPU for each query | geometric mean, one at a time | top of the profile |
| --- | --- | --- | --- |
| 89e5683, without link-time optimisation | 7.5 ms | 2.60 ms | seeking within blocks 28%, of which 8% comparing keys as arrays |
| the same sources, as released | 5.8 ms | 1.94 ms | the store's scan 25%, waking threads 8.5%, reading terms 4.5% |
| adb0677 | 4.6 ms | 1.75 ms | the store's seeks about 25%, waking threads 10.5%, copies 4% |

What was done between the last two:

- **The store joins a block with all of its keys at once**, with several searches in step so that their cache misses overlap.
- **Type tests by bitmap.** `?t a :Trial` for 22,000 rows took 4.7 ms: a sort, and then 200 ns for each key. When the index
  range is at most eight times the batch, we now read it once into a bitmap and look each row up, unsorted. That works only
  because ids are dense ([ids](../crates/model/src/id.rs)), and because a hub's entries are on their subjects' shards.

What did little or nothing:

- **Huge pages.** The profile is dominated by cache misses, and page walks are dear in a VM. With transparent huge pages on
  for the heap, two runs took 5.0 and 5.3 ms of CPU for each query, against 5.3 to 5.4 without. That is not worth 2 MiB
  steps in resident memory. They stayed off, [until we kept them whole](waiting-for-memory.md).
- **Running a lone call to the node itself in the caller's task** saves waking a thread. The compound star's median went
  from 2.01, 1.19 and 0.98 ms to 1.88, 1.02 and 0.92 in three pairs of runs, during which the VM itself sped up; CPU time did not
  change. We kept it, since it is ten lines, but the gain is not proven.

Two mistakes in measuring. The first profile was of an incremental build, in which comparisons were not inlined, and it sent
us after a cost that the released binary does not have. And our first two comparisons of old with new both ran the same binary,
because copying over a file that was still in use had failed.

What remains is mostly waiting for memory in sparse seeks (a chain seeks 10,000 papers among 1.4 million), and, for the small
queries, waking threads: at 3,000 small queries a second, 43% of the time was in the kernel.
