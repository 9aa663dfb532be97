# What a write costs on six nodes

**Problem.** A written triple took 27 µs of CPU over six nodes, and a commit of ten triples 3.3 ms. The targets are a half and a third of that.
**Both are missed.** A triple takes 4 to 10% less, and for a small commit no gain could be measured.

**Method.** Six nodes of 1 GiB and their client on four cores, built without LTO, from a million triples:
`hexad bench --rate 0.1 --only lookup` through all six, which is 50,000 triples/s in about 100 commits. The figures are the nodes' CPU time over 15 s.
Then one client sent commits of ten triples for 5 s, at 100 a second at most; idle work and late merges are included. The machine had a load of 50 to 230 on 32 cores,
and one binary's times varied by a third. So single changes are judged by their samples in `perf`, scaled by those of functions that did not change, from one profile each.

| in turn | µs a triple | ms a small commit |
| --- | --- | --- |
| bca937f | 53.4 under `perf`, 43.1 | 17.3, 17.8 |
| 873f0205, with format 13 and the file `last-commit` | 52.5 under `perf`, 43.4 | 17.1, 15.4 |
| 873f0205, a quarter of an hour later | 35.3, 37.2, 38.3 | 11.4, 9.9, 12.4 |
| with the changes below | **31.4, 35.6, 33.4** | 9.2, 14.2, 12.1 |

So format 13 and that file cost nothing that shows.

## Where it goes

There is no peak. The hottest function of ours had under 4%.

| share of bca937f | |
| --- | --- |
| 36% | The log's threads. `fdatasync` is 8%, and most of the rest is messages and waking threads. They are 76% of a small commit. |
| 19% | Flushing and merging runs. |
| 12% | Memtables, with 5% for returning their pages and faulting them in again. |
| 4% | Parsing, of which half is checking IRIs. Its allocations come on top. |
| the rest | Look-ups, HTTP, the allocator, and waking the ordinary threads. |

All six nodes vote. For each commit, each syncs its entry, its note of that entry, and its note of the commit: 18 syncs, in 12 jobs for blocking threads, with 20 messages of Raft.
That is about 10 µs for each triple of this traffic, and no faster loop changes it. The estimate that 5 µs would do left it out.

## What was kept

| change | its own part | of a write |
| --- | --- | --- |
| An IRI of `http` and unreserved characters skips the grammar. | 73% less for IRIs | 1.5% |
| Entries compare by five subtractions with borrow. | 10 to 18% less for merging and sorting | 1.2% |
| A run's summary and a block's trie are built without a branch. | 38% and 19% less | 0.8% |
| A cascade of memtables is merged in one go, with one filter. The layers are the same as before. | 29% less for filters | 0.6% |

These add up to 4%, which is the gain to rely on. The rest of the tenth in the first table is noise, or comes from the last two trials below, which that binary still had.
The 14 large runs of a bulk load are the same as before, byte for byte.

## What failed

- **A better policy for memtables.** In a model of the main job an entry is copied 7.4 times, for 2.8 layers on average. Of 19 other rules, by size, age and depth, none saved over 5% without more layers.
- **A merge without branches** took 6.2 ns an entry against 3 to 6, since each load waits for the last comparison. Prefetching gained under a tenth, even from cold caches.
- **The long subtraction as an iterator** over both arrays was not unrolled, and made merging 60 to 80% *slower* on real nodes. Written out with `borrowing_sub`, it sorts in 36 ns an entry, as the tuples did. x86's intrinsic mostly takes 23.
- **Keeping freed pieces of up to 32 MiB** on nodes of 1 GiB removed a third of the time for pages, or 1.7% of a write. That is not worth any of the budget's slack. It is the commit "hexad: keep freed pieces of up to 32 MiB on a node of 1 GiB".
- **Not caching new literals** on the entry node made no difference.
- **Fetching from the node's own voter within the feed's task** should have saved two changes of thread. A small commit took 158 context switches, against 150 without it.

With that last trial and the kept changes on 89ea061b, seed 2 of `an_operators_changes_and_mistakes_break_no_promise` **failed, and that is not explained**. After `ReplaceFrozenNode`, all three voters waited for good
"for the disk of node 9, which started on an empty folder or without a log", although that node's replicas were at the last commit. The trial changes the path of every seed, so the fault is probably still there without it.

## What remains

Each of these is larger than all of the above, and has a price that needs its own measurement. The gains are arithmetic. The first, the last and half of the third were [built later](group-commit.md).

- **Fewer rounds.** Gathering records for 20 ms would halve the rounds of this traffic, and so save about a fifth. A write would take 10 ms longer. [Pacing](../crates/log/src/voter/pacing.rs) now does that only for large clusters, or while reads wait.
- **Fewer syncs.** Three voters would nearly halve the log's part, but cannot restart one while another is down. Otherwise the note would have to ride in the segment, which changes the format and what damage can be told.
- **Lazier lists.** SOP and OSP are seldom read, and are a third of the work on memtables. They could be derived at a flush, and their runs merged four at a time. Reading them would be slower.
- **A flush that merges.** Most new runs are read back and merged at once, with a sync and a manifest of their own.
- **The hint `log/voter/committed`** is made anew after every 20 ms without a commit. That is about 2% here, and a new file for each commit of a slow client. It is a witness against damage, so it was left alone.
