# Why Virtuoso gained nothing from more cores

Our first comparison gave Virtuoso 113 queries/s on 16 cores and 138 on 6 (without "all paths"). A win over a badly configured
peer is worth nothing, so we profiled it. **The cause was a setting of our own.**

**Two wrong guesses.** The first `perf record`, of a cold and overloaded server, showed trees being copied and compared, and we
blamed the optimiser. But `explain` compiled each chain in under 10 ms. Then we expected a global lock; `pthread_mutex_lock` had 1 to 4%.

**The cause.** With one query at a time, half of all CPU time was `memset`, in the function that makes a column vector.
Virtuoso writes JSON with a stored procedure, term by term, and the cost of each term grows with `VectorSize`, which we had raised from
1,000 to 10,000. We take it that each look-up runs a query that clears its vectors first; Debian's binary has no symbols. Clearing memory
in a hundred threads is bound by the caches and not by the cores, which fits what we saw. We had chosen 10,000 on a machine with a load
average of 100, where it seemed to make the chains four times faster. On a quiet one it does not.

On 16 idle cores and 100 million triples, one run each ([the lines](runs/results/virtuoso-and-long-baseline.txt)):

| `VectorSize` | answers a second, when offered 500 | `memset`'s share | "all paths" alone |
| --- | --- | --- | --- |
| 10,000 | 104 | 55% | one failed |
| 3,000 | 163 | 39% | 2.1 s |
| **1,000** | 168 | 20% | 1.3 s |

The other settings, by the CPU time of one "all paths" of 12 MB on 10 million triples (one run each, on a shared machine):

| | user + system, ms |
| --- | --- |
| as before | 2,190 + 500 |
| `VectorSize = 1000` | 810 + 420 |
| and `HttpSessionSize`, so that the answer is not spooled to a file, and a larger `IriCacheSize` | 580 + 50 |
| and jemalloc | 700 + 30 |
| and `VectorSize = 300` | 450 + 20 |

jemalloc is no clear gain; we kept it because glibc's allocator had a quarter of the overloaded profile. On a 6-core VM with 100 million
triples, 300 cost as much CPU under load as 1,000 (73 s against 72), so we stayed with the default. `HashJoinEnable = 0` changed nothing.
`AdjustVectorSize = 0` made the chains two to three times slower. Eight threads for each query gave 13.7, 9.3 and 9.7 ms one at a time, against
13.0, 10.3 and 10.2. [scripts/peer](../scripts/peer) now also reads the indexes into Virtuoso's buffers before any query is timed.

Together these took it from 62 to 136 queries/s, and from 113 to 338 without "all paths".

## What failed at hexad's highest rate

Some searches ended at a rate with a few failed queries, under 1%, which the p99 forgives. Those that we looked at were all 429s from
admission ("too many queries are waiting on this node"): the cores were full, and a query would have waited over 600 ms. At such a rate
stars and lookups are past their own limit of 100 ms too. So `hexad bench --mode search --within-limits` goes on to find the highest rate
with no failure and every class within its limit, and [benchmarks.md](runs/benchmarks.md) gives both.
