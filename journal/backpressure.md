# When writers wait for merges

**Problem.** After 99 loaders had filled a cluster, writes took 5 s for two minutes. A replica with more than 24 runs in a list asked writers to pause,
for a tenth of the time that it had been so, and a writer obeyed any one replica. Three things were wrong with that.

- **Each load adds a run, and no pause takes it away.** The backlog now counts only the runs since the last load. My first version counted all runs of flushes,
  and forgot that each load forces one. The pause is a millisecond times
  the square of their number above 24. It follows the backlog rather than the clock, so it eases as soon as merging gains.
- **One replica could slow everybody.** A writer that is asked to pause now asks another replica of the shard, and takes the shorter pause.
  That costs a round trip only while a replica is behind. Since nobody waits for a lone straggler, it must bound its own runs: 72 runs above the usual it stops
  applying commits, and queries go to the others.
- **A long list was merged from its end,** 16 runs at a time, so each merge rewrote the result of the last. By arithmetic, 99 equal runs were
  written 4.2 times over. Now the smallest 16 neighbours go first, which makes a tree, and writes them about twice.

| option for the lone straggler | |
| --- | --- |
| the log's leader slows writes by the median of the replicas' reports | Exact, but it puts a policy into the sequencer, and reports are late. |
| never pause, and let replicas lag | When all replicas are outrun, the log grows until they must be copied, and queries fail meanwhile. |
| **ask a second replica** | No new message. With two of three behind, writers in the third zone do not pause. |

**Merges run on threads of low priority,** which get about a ninth of a query's share of a busy core. With more than 8 runs in PSO or POS, or 16 in
any list, they run at the usual priority, because queries then gain more from the merge than they lose to it. That limit was 24 at first, and I lowered it after
[a run on an overloaded machine](ageing.md#writes-that-keep-the-graphs-size), without measuring again. I had
[decided against this](ageing.md#merges-that-rest) for fear of the locks that a merge holds. It holds them only while it replaces the manifest.

While reading the runs' sizes I also found that every flush was followed by one of a few kB. Commits that arrived during a flush saw the
same full memtables, and asked for another. That doubled the syncs and added a run to every list.

## Measured

Six nodes on four cores of a busy machine held 30 million triples, and served 30 queries/s and 50,000 written triples/s. The same triples were loaded again
into a named graph, as 64 loads, four at a time. In the first 90 s of the four minutes that this took, **a write's p99 was 104 ms** and the slowest took 439 ms. None of
451 checked answers was wrong. I did not run the old build beside it, nor many loads that end at one moment; a test covers the backlog that those leave.
