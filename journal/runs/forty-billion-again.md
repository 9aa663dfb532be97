# Forty billion triples again

## The questions

[The first run](forty-billion.md) left a list of six things to mend. Each has since been worked on with processes on one machine, where a shard has a thousandth of the data, a message takes microseconds, and all nodes are equally fast.
So one machine cannot say:

1. **Whether a load still waits for its slowest machine,** and how long the merges take that [now come after it](../merging-amid-loads.md). The band for literals has never been loaded at this size.
2. **Whether hubs still set the main job's p99.** They have millions of edges only at this size.
3. **Whether the lead stays put, and what a write takes,** when each voter has two cores and a real network.
4. **What fills first above 2,500 queries/s,** on mix seeds that nothing was tuned on, with four machines dead.
5. **What the loss of the leader's machine costs,** which the first run missed, and whether a cut zone still brings bursts of refusals.

As before, each depends on a machine's share of the data and on the number of machines together, so the smallest cluster is the full one: 399 machines of 2 cores, and a client of 8. It is held for 45 minutes at most.

**A thousand machines of one core, with 2 billion triples,** ask something else: whether a query's cost and the voters' work still grow with the number of shards, now 333.
[The earlier test](scale.md) had 25 nodes on each machine, and served 375 queries/s. One machine can start a thousand nodes, but has no cores left to query them.

## The run

7d40ba78, built with thin LTO, since the full one takes 14 minutes. The machines, shards, TLS, tokens and 300 clients were as in [the first run](forty-billion.md#the-run), and so were the settings but for the bands:
literals had one, of 24 shards, and proteins and trials had the [weights](../bands.md#traffic) 1.25 and 1.1.

**Such machines vary twofold in speed, some lost 1.2 of their 2 cores to their hosts for minutes, and their traffic passes through tunnels that use their own cores.** Every figure is from one run.
The [reports](results/forty-billion-again/reports.txt) and [the machines' CPU, disk and memory for each minute](results/forty-billion-again/machines.txt) are kept.

**The run went badly.** The load took 32 of its minutes, and waiting for merges six, which left ten for everything else. So the steps overlapped, on data that was not fully merged, and several were never made.
The cluster was held for 58 minutes with its start, not 45, and took 756 core-hours.

| | target | measured | the first run | |
| --- | --- | --- | --- | --- |
| load, three copies | 8 minutes, no loader fails | **1,935 s, with help; 430 tries failed.** The commits add up to all 40,008,971,096 triples. | 850 s | **missed** |
| the main job, 5 minutes | p99 150 ms, every class within its limit, no errors | **p99 1,243 ms**; eight classes over their limits; 11 time-outs | 764 ms | **missed** |
| its writes | p99 100 ms | **356 ms** | 1,022 ms | **missed** |
| varied mix, four machines dead | 10,000/s, p99 250 ms | **[No step passed](#rates-and-faults).** 2,500/s failed with none dead. | none passed | **missed** |
| main mix, the same | 2,500/s | **200/s missed its limits,** and no more was tried | none passed | **missed** |
| a frozen machine; a zone cut off | p99 500 ms, no errors | they hit [the wrong steps](#rates-and-faults) | missed | **not measured** |
| the leader's machine killed | the same | no time was left | not measured | **not measured** |
| four machines destroyed in two zones | writes go on; rebuilt within 3 minutes of being given up | no write failed; **102 to 153 s** | 87 to 132 s | met |
| `COUNT(*)` | 250 ms | **timed out at 60 s** | 19.6 s | **missed** |
| a search for a word's start, 39 labels | 250 ms | **1,672 ms**, then 125; 1,012 beside the main job | 306, then 46 | **missed** |
| a named graph of 1,000 triples | 250 ms | 106 and 78 ms | 33 to 67 | met |
| a star of 12 billion bindings, beside the main job | exact, 10 s | **timed out at 60 s** | 4.2 s | **missed** |
| all killed and started | 15 s | no time was left | 16 s | **not measured** |
| a thousand small machines | p99 250 ms; 1,000/s | not started, since this run had not held up and had used the time | | **not measured** |

**Answers.** The oracle was given 20 of each class of the main mix and 2 of each template. It checked 814, and **none was wrong**; 6 were too large. That took 78 minutes of CPU, so a smaller sample saves little.
Each of the four steps audited over 200 written or deleted entities, and found them right. No node crashed, and none passed 2.1 GiB of its 3.

### The load

| seconds, for a try that succeeded | least | median | most | the first run's median |
| --- | --- | --- | --- | --- |
| parse | 36 | 72 | 301 | 46 |
| terms | 92 | 247 | 924 | 300 |
| sort | 25 | 48 | 180 | 46 |
| index | 48 | 86 | 234 | 83 |
| commit | 0.2 | 0.6 | 158 | 9 |

Only 105 loaders succeeded at their first try. The later tries found most of their terms, so the second row flatters. Ten failed three times, and we loaded their parts in thirds from other machines.
One, on the leader's machine, was so slow that we moved it to the client's.

**It was a collapse from congestion, on three shards of the literals' band.** The median machine kept one core busy or less.

1. **The band puts nearly all of the dictionary on 72 of 399 machines.** They had 3 to 4 GB of it when the median node had 0.2, and used five times the CPU. Every loader must pass each of those shards.
2. Where two replicas of one were on slow machines, uploads stalled for over 15 s. By the code, each buffer of an upload queues behind look-ups for four threads of low priority, and the dictionary's merge now runs above those.
3. **Nothing held the loaders back.** The limit of 32 dictionaries had done that, and [I had raised it](../merging-amid-loads.md). Lists grew to 108, which makes each look-up slower, and whatever timed out was sent again.
4. **A stalled upload got 30 s of patience,** where a slow node is meant to get three minutes. The loader gave up, and its next try did all its look-ups again. That is a bug, and has been mended since, but not tried under such load.
5. After ten minutes the index for search stops waiting for loads. It took a tenth of one such machine.

**My wrong guesses.** I took the waits of the first run for the problem, and they were also what kept the queues short. And I weighed the band for literals by its disk and its queries, and not by what a load asks of it.
Two things changed at once, so the run cannot say whether the new pace of merges would have met the target with literals hashed.

What did work: loaders said only once that they waited for merges, and the most ids that one wasted fell from 46 million to 1.6.
But most machines then stood nearly idle for seven minutes with 180 runs in each list, for the sake of the last few loaders. After the last commit they merged on 1.7 cores, and within three minutes the median fell to 0.2, with 14 runs left.
That is the pace of merges that rest, so I infer that a large merge no longer counts as overdue once it is under way. When the main job began, the median node still had 8 runs, and the worst 32.

### The main job

![Five minutes at 200 queries/s](results/forty-billion-again/main-200.svg)

It began nine minutes after the load, and was harsher than the workload. The star ran beside it from second 35 or so until it timed out, four machines were destroyed after one minute, and their repair began after three.
The client gave up after 15 s. It also sent a request again after 0.5 s, which it did 10,985 times, and so repeated many of the heaviest queries.

| query | p50 ms | the first run's | p99 ms | the first run's |
| --- | --- | --- | --- | --- |
| compound star | 57 | 20 | 319 | 171 |
| papers on a compound | 91 | 27 | 983 | 809 |
| gene to trials | 484 | 118 | 1,340 | 432 |
| disease subtree | 100 | 38 | 2,175 | 1,234 |
| hub star | 514 | 216 | 3,018 | 2,054 |
| writes | 100 | 72 | 356 | 1,022 |

**Every class's median is two to four times that of the first run, and we do not know why.** It was so in all five minutes. The unmerged runs, the repeated requests, slower machines, thousands of hubs that each wake every shard,
and a regression in the code are all possible, and the run cannot tell them apart. So the work on hubs has shown no gain at this size. The count and the star probably scanned because their runs were not merged.

- The nodes kept 84 of 798 cores busy, against 50. The median machine used 0.3 to 0.5 of a core, and its node 1.6 GiB. Measured from outside just before, the median used 12% of its cores and 78% of its memory, page cache included.
- **The lead stayed put** throughout the main job and the faults. It was offered eight times in the whole run, where it had changed hands 55 times.
- **A write's time goes to looking up its terms.** Over about 30,060 writes the steps took 134 s for keys, 1,965 s for terms and 946 s for the log, or 4, 65 and 31 ms each. 511 pauses took 3 s in all.
- All four shards were again rebuilt on the diseases' nodes, which have the emptiest disks. None of those was among the twelve busiest.
- A copy had 35.8 bytes a triple. Replicas had 3.5 to 14.8 GB.

### Rates and faults

Each step lasted 8 s, after 5 to 8 s of warm-up, with a new mix seed and all of its templates. The client gave up after 5 or 6 s, and did not fail over.
The step for the faults was started while another still ran, and was refused. So its faults fell on the last two of these.

| mix seed | queries/s | p50 ms | p99 ms | errors | writes' p99 ms | |
| --- | --- | --- | --- | --- | --- | --- |
| 471 | 2,500 | 287 | failed | 268 of 19,952 | 5,469 | the first traffic, with cold caches; no machine dead |
| 472 | 1,000 | 111 | 974 | 21 of 7,933 | 624 | four dead and one frozen; all errors were sent to that one |
| 473 | 2,500 | 163 | failed | 1,194 of 20,062 | 1,614 | four dead; a zone was cut off as the step began |

![1,000 queries/s of the varied mix](results/forty-billion-again/varied472-1000.svg)

### What to mend, in order

1. Find out whether queries have become slower, by running both builds on one merged shard of this size.
2. Bound the loaders at a shard, with a refusal that costs nothing, and take uploads ahead of look-ups.
3. Merge at full speed until a load is wholly merged, and whenever a node's own cores are idle.
4. Have counts use the ranks of unmerged runs too.

A third run should change one thing at a time, and first try the load on a tenth of the machines with the same share of data on each. That would have cost about 15 core-hours.

## On paper: 240 billion triples, and a trillion

These are arithmetic from both runs, for 399 machines, at 36 bytes a triple and three copies.

| | 40 billion, measured | 240 billion | a trillion |
| --- | --- | --- | --- |
| the mean replica; the fullest | 11 GB; 15 | 65 GB; 90 | 270 GB; 370 |
| a load on 2 cores, at the first run's pace | 14 minutes | 85 minutes | 6 hours |
| rebuilding a machine, at about 90 MB/s into one node | 2 minutes | 12 minutes | 50 minutes |
| mentions of the top compound | 23 million | 140 million | 580 million |

- **Memory breaks first.** A replica is already larger than its machine's memory, and at 240 billion it is eight times that. Machines of 16 cores and 64 GiB would restore today's proportions, with no more messages.
- **Then hubs,** whose queries grow with the graph. Their first rows would need an index in the order that is asked for, and their counts would have to be kept.
- **Repair** needs several shards on each machine, so that as many nodes rebuild them side by side.
- **A trillion** takes about 1,250 such machines. A hop then wakes three times the shards, and a load of one part from each machine passes the limit of 1,024 open loads and stages ten million files.
  Loaders would have to exchange their terms and triples first, so that each shard gets one run and needs no merge.

## Was it the code?

Queries were slower than in the first run, so 09234df6 and b1c72de2 were built alike and run in turn, three times, as 399 nodes on one quiet machine with 20 million triples:
`scripts/query-cost wide BINARY --bands --mix-seed 4101 --mixes main=50,varied=250 --warm-up 10 --seconds 8 --idle-seconds 2 --settle 2`.

| | 09234df6 | b1c72de2 |
| --- | --- | --- |
| main mix: median, ms | 5.9, 6.0, 5.8 | 6.3, 5.7, 6.3 |
| its CPU a query, ms | 35.0, 35.4, 37.2 | 34.7, 32.6, 35.9 |
| varied mix: median, ms | 4.0, 3.8, 4.0 | 3.9, 3.9, 4.0 |
| its CPU a query, ms | 11.4, 10.7, 11.2 | 11.2, 10.3, 11.0 |

No query failed, and there is neither a loss nor a gain. That does not clear the writes, TLS, a real network, unmerged runs, or the lower threshold for hubs, none of which this has.
Nor does it clear what changed between the first run's b31c0d68 and 09234df6, such as the band for literals.
