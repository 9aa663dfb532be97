# Fewer rounds, lazier memtables, and the slowest shard of a write

**Problem.** With its writes, [the main job cost as much CPU as at bca937f](runs/main-mix-with-writes.md), although queries had become cheaper.
And [on 399 machines](runs/forty-billion.md) the median write took 70 ms, in steps that nobody had timed.

## The outcome

Six nodes of 4 GiB on 16 cores of a quiet machine, the client on 16 others, 20 million triples, no LTO. Three runs in turn, each on a new load. No request failed, and no checked answer was wrong.
CPU is all that the nodes used, idle work included. The runs are short (2 to 10 s), so they have no large merge. The right column also has every other change since bca937f.

| | bca937f | 55d996c8 | ratio of medians; worst pair | target |
| --- | --- | --- | --- | --- |
| µs a triple, at 50,000 a second | 30.9, 29.9, 33.1 | 21.6, 23.1, 22.3 | **0.72**; 0.77 | a half: **missed** |
| ms a commit of ten triples, 300 a second from 24 clients | 7.46, 7.08, 7.03 | 2.19, 2.60, 2.39 | **0.34**; 0.37 | a third: just missed |
| the same, from one client that waits for each answer | 7.79, 7.80, 7.27 | 7.00, 7.75, 7.10 | 0.91; 0.99 | a third: **missed** |
| the main job at 200/s: ms a query, writes included | 13.7, 14.6, 15.2 | 11.3, 11.2, 12.1 | **0.77**; 0.82 | |
| its queries' p99, ms | 27.2, 28.0, 27.6 | 23.6, 19.1, 20.3 | 0.74; 0.87 | |
| **its writes' median, ms** | 8.6, 9.1, 9.3 | 22.3, 23.2, 16.6 | **2.5**; 2.6 | |
| its writes' p99, ms | 21.9, 26.2, 24.5 | 42.7, 43.1, 41.8 | 1.7; 1.9 | 100 |
| commits a second, from four clients that wait | 711, 724, 727 | 662, 667, 700 | 0.92; 0.92 | |
| peak writes, thousand triples/s | 703, 678, 668 | 692, 728, 699 | 1.03; 0.98 | |

So the price of the CPU is 13 ms on a write. The traffic is `hexad bench`, with `--rate 0.1 --only lookup` for the first row; the small commits are `INSERT DATA` of one new subject with ten new literals, from a script.

## Where it went

These and the single gains below are from `perf` on six nodes with four cores and 10 million triples, on a machine at a load of 70 to 230. Each is from one or two profiles.

| of a write's CPU, before | |
| --- | --- |
| the log's threads | 43%, of which syncs are 11 and waking threads 9 |
| merges and flushes | 22% in the first seconds, and about 30% after half a minute |
| memtables | 8% |
| look-ups; parsing | 6%; 3% |
| word files; kept counts | 1 to 1.5%; too few samples to see |
| within those, what idle nodes use anyway | 6% |

**I expected reading a live graph to be the hidden cost. It is the smaller part.** At 200 queries/s the writes took 1.7 cores and the queries 0.8.
Once the graph had grown by a fifth, merging layers (`store::scan`) had gone from 2.6 to 8.0% of the main mix's queries, and from 1.5 to 2.6% of the varied mix's.
With `history=0s`, half a minute of writes and 50 queries/s took 21.8 times the samples of parsing and `exec`, against 21.5 and 21.5 with the default. So history has no cost that shows.
That says nothing about an hour's versions, since ten minutes' are kept either way.

## Gathering writes

A round costs six voters 18 syncs and 20 messages, and a hundred writes a second made nearly as many rounds.

| option | |
| --- | --- |
| always wait 25 ms | A client that waits for each answer would fall from 290 commits a second to 40. Not built. |
| wait only while cores are short | There already, but it begins only once reads wait 5 ms, and gives six replicas at most 9 ms. |
| **wait for as long as waiting pays** | Kept. |

The leader cannot tell a stream from a few clients in a loop by their rate. It can once it waits: those clients all come back early, and then nobody comes.
So a wait *pays* if a write joins another in its second half, and gathering goes on while a third of the waits do. It is tried only when two writes overlap, and at most every 3 s.
Eight writes end a wait, or [enough bytes](#how-long-to-gather). So does any write that has read something, whose chance of a conflict would grow.

By itself this took the log's threads from 18,200 samples to 14,000, and their syncs from 4,700 to 2,800. That is a tenth of a write, and understates it: the busy machine's slow syncs
had already grouped some writes, and only the older binary had LTO. The hint `log/voter/committed` now waits for 50 ms of quiet in place of 20, or it would be rewritten after every round.

Four clients in a loop lose 8%, where the trials explain under 3%. Some of their waits probably seem to pay. By arithmetic, a few clients whose own cycle takes 13 to 25 ms can lose up to half; that was not measured.

## How long to gather

With 256 KiB as the end of a wait, the main job's median write took 2.5 times as long as without gathering. These are its writes alone, on six nodes with three cores of a machine at a load of 160 to 400.
Each is the median of three runs of 12 s in turn, with the range of the CPU. The two halves are separate series.

| a wait ends after | µs a triple | median, ms | p99, ms |
| --- | --- | --- | --- |
| no wait | 25.2 (24.8 to 28.6) | 11.3 | 28.5 |
| 6 ms | 25.7 (23.0 to 27.3) | 11.9 | 35.0 |
| 12 ms | 25.2 (22.9 to 26.7) | 17.5 | 39.0 |
| 25 ms | 21.4 (21.0 to 23.6) | 26.8 | 51.2 |
| no wait | 26.0 (25.0 to 27.6) | 12.0 | 33.2 |
| **25 ms, or 48 KiB** | 23.1 (20.7 to 23.5) | 17.8 | 43.4 |
| 25 ms, or 96 KiB | 21.9 (21.2 to 23.2) | 23.9 | 45.8 |
| 25 ms, or 256 KiB | 22.0 (20.2 to 22.2) | 26.0 | 48.2 |

No setting has both the least CPU and the least wait. **Ending by size is the better bargain:** 48 KiB keeps about three quarters of the saving for two fifths of the added wait, where a timer with the same wait saved nothing that shows.
The ranges overlap, but there is a reason too: the write that fills a round does not wait at all. 48 KiB are about 300 triples, which cost as much as the round. Commits of ten triples never get there, and are gathered as before.

On a quiet machine with 32 cores, `scripts/bulk-times HEXAD writes 5M` then gave this, in turn and without LTO. The target of half the CPU is **still missed**.

| | bca937f | 5649e205 | ratio of medians; worst pair | the ratio at 256 KiB, from the first table |
| --- | --- | --- | --- | --- |
| µs a triple | 32.0, 29.8, 33.6 | 22.4, 23.6, 23.9 | 0.74; 0.79 | 0.72 |
| median, ms | 7.6, 7.6, 7.9 | 13.2, 13.2, 13.5 | 1.7; 1.7 | 2.5 |
| p99, ms | 21.1, 20.5, 19.8 | 33.7, 34.3, 33.2 | 1.6; 1.7 | 1.7 |

A round that several writes fill now counts as having paid. Otherwise only the unlucky rounds would be judged, and gathering would turn itself off.

## Gathering from the first write

**Problem.** At 14e1b461 the main job's writes cost [16 to 18% more CPU](runs/six-nodes-at-0.3.0.md) than at 7c73128f, and their peak was up to 15% lower.

**The CPU went into rounds, and nothing else had grown.** [Gathering had been turned off](syncs-in-sequence.md#gathering) for streams with large writes, so the main job made 70 to 80 rounds a second in place of 46.
In a profile of its writes alone, the log's threads took 36% and noting shown commits 3%, with 20,000 context switches a second. Merges took 12%, memtables 10%, flushes 6%, and parsing 3%.

The old rule waited until 25 ms after the last round. That holds a write longest when it follows a large one, and misses a burst that comes after a pause. These are from a model of the leader, with the benchmark's sizes, and with its timetable or Poisson arrivals.

| a round waits | rounds a second | median, ms | p99 |
| --- | --- | --- | --- |
| not at all, as at 14e1b461 | 77; 90 | 8; 8 | 20; 22 |
| until 25 ms after the last, or for 300 triples, as at 7c73128f | 51; 58 | 10; 13 | 23; 30 |
| the same, or for 1,500 | 38; 46 | 16; 17 | 33; 32 |
| for 12 ms after its first write, or for 1,500 triples | 36; 50 | 17; 17 | 23; 23 |
| **for 20 ms after its first write, less 1 ms for each 100 triples** | 34; 45 | 16; 17 | 24; 26 |

The slowest 1% are the largest writes. So a wait that shrinks with the round's size hardly moves the p99. The fixed 12 ms would have given a stream of tiny writes 65 rounds a second in place of 40.
In the model, two to sixteen clients that wait for their answers lose up to 10%.

At first a round was judged only if it had waited for two thirds of the time. A late write often ends the wait just before that, so the rounds that paid were left out, and gathering turned itself off for writes of middling size.

| six nodes on 6 busy cores, 10 million triples, twice in turn | 5c7501b7 | gathered |
| --- | --- | --- |
| rounds a second | 78, 82 | 35, 35 |
| cores for 50,000 triples/s | 1.44, 1.39 | **1.06, 1.06** |

| six nodes on 16 quiet cores, 30 million triples, no LTO, three times in turn | 7c73128f | gathered |
| --- | --- | --- |
| cores for the writes alone | 1.40, 1.32, 1.28 | **1.30, 1.32, 1.17** |
| their median, ms | 16.5, 16.8, 16.1 | **19.7, 19.8, 19.0** |
| their p99 | 37, 37, 37 | 32, 33, 29 |
| cores for the main job | 2.56, 2.52, 2.40 | 2.66, 2.49, 2.34 |
| its writes' p99 | 38, 38, 40 | 35, 33, **85** |
| peak writes, thousand triples/s | 621, 610, 589 | 569, 561, 606 |

The steps took 8 to 12 s, and no checked answer was wrong. The 85 ms were not traced. **The price against 14e1b461 is about 10 ms on a typical write of a stream.**

**The peak was lost to the wait for the last round.** Its 32 clients wait for their answers, and a round of theirs takes the leader milliseconds to check and send. That began only once the last round was noted.

| peak writes on 10 million triples, three times in turn | thousand triples/s | p99, ms |
| --- | --- | --- |
| a round waits for the last | 540, 575, 605 | 61, 69, 55 |
| **it does not** | 609, 586, 620 | 50, 56, 45 |
| it does, with two control threads | 585, 566, 601 | 61, 62, 53 |

With slow disks the wait still pays, so a round now starts sooner by the time of its own work, at 16 µs for each KiB. That rule was not timed itself. By arithmetic it leaves those rounds no wait.

| not built | why |
| --- | --- |
| Sending the next entries with the last commit, so that one note serves both. | A round takes three syncs in place of five, but rounds come as much oftener, and a write needs two. |
| Having only four of six voters note a commit at once. | It saves a ninth of the syncs, but a write then waits for the slowest of four. |
| Noting shown commits ahead only for queries. | With half the rounds, that is about 1% of writes alone, and nothing beside queries. |

**What stands in the way.** A round still costs six voters 36 syncs, and each has a fault that needs it. The rest has no peak: no function of ours takes over 3%.

## Memtables

The commits of one tick now make one memtable, and SOP and OSP are derived for their first reader instead of being merged seven times. The two were measured together:
`store::memtable` went from 1,370 samples to 820, and the allocator from 1,440 to 1,160. That is 2% of a write.

## A write at width

On 99 processes of the busy machine, a write waited 2.9 ms for its key, 9.6 for its terms and 15.5 for the log, on average. `hexad_write_step_seconds` now tells that of any cluster.
There the median *rose* from 22 to 31 ms, because writes are now gathered for longer than that size's gap of 8 ms, and the p99 stayed at 130.

**The largest step on 399 machines was our own pacing:** 52 ms between rounds, so 26 ms for the median write and 52 for the unlucky. That rule was made for hundreds of replicas on a few machines.
Replicas with a machine each now get 25 ms. By arithmetic that saves 14 ms at the median and 27 at the p99, for twice the feeds' messages.

**The next is the slowest of all shards.** Another replica was asked only after 100 ms. Now one is also asked after the 95th percentile of recent look-ups, and likewise for relays.
A fixed short delay [once hedged a busy cluster to death](write-look-ups.md); a quantile adds the same share under any load.
This is from [the simulation](variants/timing-wide-writes.patch), with one seed: 100 writes a second of 150 new terms, where a message takes up to 3 ms, and one in fifty up to 60.

| nodes | | terms: p50, p99 ms | the whole write | messages a write |
| --- | --- | --- | --- | --- |
| 99 | without | 31, 69 | 63, 121 | 160 |
| | hedged | 18, 48 | **51, 90** | 162 |
| 198, through relays | without | 50, 98 | 82, 141 | 306 |
| | hedged | 26, 59 | **61, 107** | 314 |

## What gained nothing

- **[Flushing at 32 MiB](variants/larger-flushes-and-lazier-merges.patch)** took 30% off the merges and 4% off the whole at 50 queries/s. But memtables took a third more, and scans a sixth more, which at the top rate outweighs it.
- **Merging all but PSO and POS three at a time** (the same patch) took a seventh off the merges, and nothing off the whole: 21.7 against 21.5.
- **[Asking a memtable's filter](variants/memtable-filter-for-many-keys.patch)** before each gallop of a scan with many keys. Those gallops miss the cache, and are 3% of the main mix's queries. The search had 730 samples with it and 590 without.

## What was not built

- **Confirming a snapshot with three of six voters.** The round is about a quarter of a short query, and the largest part that has a name; no function of ours has over 2%. Any half meets every majority, so one probe in three could go.
  But it need not meet a majority of the voters *before* a change, and half of the voters may be replaced by empty folders if they are one zone. Either would give a stale read. **So short queries are no cheaper than before.**
- **Looking up the key beside the terms** would save one round trip of six, or a tenth of a write's wait.
- **Quicker look-ups on a large shard.** [At 40 billion triples](runs/forty-billion-again.md) they took 65 ms of a write's 100. By reading, a new term is sought in each run of the dictionary in turn, at up to two reads of the disk each, and those shards had
  many unmerged runs. That cause is not confirmed. Starting the reads of all runs at once would hide it.
- **A lone writer** still pays for 18 syncs. Notes that are overwritten in place, or that ride in the segment, would change the format and what damage can be told.
