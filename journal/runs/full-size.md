# The full size with version 0.3.0

## The questions

[Both smaller clusters](small-clusters.md) now serve the main job, and a lost zone, without errors. Since [the last run at this size](where-the-time-goes.md), calls travel as datagrams, feeds are pushed, and one slow replica no longer holds up a load.

- **What have those gained at 40 billion triples,** in the load and in the main job? Each depends on a machine's share of the data and on the number of machines together.
- **Which rate of the varied mix holds with four machines dead?** That has never been run.

399 machines of 2 cores and three clients are held for 45 minutes at most.

## The run

This is b1ebc969 with LTO, `memory = "3GiB"`, TLS, tokens, 300 clients, 50,000 written triples/s, and bands with literals hashed. **It had no star files,** which are on by default at this size but take ten minutes to build.
**Every figure is from one step.** Such machines vary twofold in speed, their hosts took a tenth of their cores on average and over half of some, and their traffic passes through tunnels that use their own cores.
They were held for 37 minutes, and took 504 core-hours. The first client's [reports](results/full-size/reports.txt) and [the machines' figures](results/full-size/machines.txt) are kept.

| | target | measured | the run before |
| --- | --- | --- | --- |
| load | 480 s, no loader fails | **685 s**; none failed, and 90% had ended after 485 s | 952 s |
| the main job's p99, for five minutes | 150 ms | **501 ms**, and **one time-out** in 60,203 | 535 ms |
| its writes' p99 | 100 ms | **428 ms** | 210 ms |
| varied mix 7523 with four machines dead: 1,000/s for a minute | 10,000/s, 250 ms | **500 to 600 ms**, and 11 time-outs in 59,800 | 494 ms, with none dead |
| 2,500/s for 40 s, twice | | **1,400 and 800 ms**; 17 and 10 errors in 100,000 | 14% failed |
| 5,000/s for 15 s | | **55% failed** | half failed |
| the leader's machine, then a zone, cut off for 20 s each at 200/s, with those four dead | 500 ms, no errors | **798 ms**, no errors; writes 1,041 ms | 832 ms; writes 12.9 s |
| `COUNT(*)` | 250 ms | 58 and 47 ms | 92 and 56 ms |
| the star of 12 billion bindings | 10 s | **10.3 s**, and 15.8 s just after the faults | 8.6 and 8.8 s |

**Only the count meets its target, and no rate of the varied mix held.** The load and the behaviour at 2,500/s are better than before. The main job is no quicker, and its writes are slower.

![Five minutes at 200 queries/s](results/full-size/main-200.svg)

**Answers.** The oracle was given 20 of each class and one of each template, from all steps of the first client. It checked 320, and **none was wrong.** The star's 1,538 counts were right after all the faults. No node passed 2.2 GiB.

### Where the time goes

The limits are those of [the run before](where-the-time-goes.md), which also says how they were counted. Shares are of all cores, up to the time when 90% had finished. *Sending* is the kernel's time and all time outside hexad.

| phase | the limit | half; 90%; last | computing | sending | disk | stolen | waiting, and for what | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| load: parse | | 66; 93; 153 s | 71% | 22% | 0% | 4% | 3% | slower machines: 11% stolen |
| terms | | 249; 324; 562 s | 42% | 27% | 0% | 9% | 21%, for the shards' replies | slower machines: 16% stolen |
| sort | | 270; 354; 580 s | 37% | 50% | 1% | 10% | 2% | they began later |
| index | | 373; 458; 682 s | 36% | 45% | 0% | 17% | 3% | they began later |
| commit | **75 s** for all of the load | 435; 483; **683 s** | 36% | 24% | 2% | 7% | 30%, for replicas to take the runs | they began later |
| merging | | 718; 803; 1,093 s | 52% | 13% | 3% | 9% | 23% | slower machines: 17% stolen |
| **the main job,** 200/s for 5 minutes | **12 ms;** a p99 of **40 to 140 ms** | typical **62 ms;** p99 **501 ms** | 7% | 11% | 1% | 11% | **71%, for round trips** | more work: subtrees 45%, "all paths" 30%, other chains 22% |
| varied mix, 1,000/s, four machines dead | the same | typical 37 ms; p99 503 ms | 7% | 17% | 1% | 12% | 62%, for round trips | more work: templates that grow with the graph |
| the same, 2,500/s | | p99 0.8 to 1.4 s | 12% | 21% | 1% | 13% | 53% | more work, and a fault: two replicas of a shard of proteins did the work of three, and lent a copy |

| mean ms, in the main job | in all | network | work | outside the server | snapshot | unanswered | disk | core | feed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a typical query | 62 | **33** | 6.5 | 8.9 | 8.6 | 2.2 | 2.1 | 0.1 | 0.9 |
| the slowest 1% | 1,030 | 186 | **571** | 143 | 15 | 45 | 34 | 35 | 1.2 |

So a typical query needs fewer trips in sequence, and the slowest need less work.

### What limits it

- **Round trips, at any rate.** A typical query took 62 ms, of which 33 were the network's and 6.5 its own work, while 71% of the cores were idle. That is as before. At 2,500/s a machine sent 1,640 packets a second, against about 1,850 then, with another seed.
- **Counts under large subtrees make the main job's tail.** They were 45% of its slowest 1%, with a p99 of 1.9 s, nearly all of it work. "All paths" was another 30%. The time-outs of the varied mix were probably of templates whose work grows with the graph.
- **One band fills first, again the proteins'.** We had killed a replica of one of its shards, and the other two had the longest waits at 2,500/s. At 5,000/s that shard and a second one filled, while most cores were idle.
  Lending the shard for its repair took 40 MB/s of one of them, and the repair had not ended after five minutes. The other three had.
- **Extra replicas probably did more harm than good at this size.** A copy is 10 GB and took 26 to 239 s, or 81 at the median. The logs have 99 finished copies and 119 that were given up, and copies ran during the main job, at 200/s. By their traffic, two of the three busiest machines of that step were sending or taking one.
  A shard under repair gets no extra, so the one that filled got none. Whether the copies are why writes were slower was not traced.

### What went wrong in the method

- From the load's 330th second to its 610th, the client kept asking for `COUNT(*)` to see whether it had ended. Each took a minute on the unmerged runs, so the load may have been slowed.
- One machine was still merging when the main job began, five minutes after the load. The first 20 s of traffic, before that, had a p99 of 1.6 s and no errors.
- The lead changed hands about ten times in the load.
- The main mix was not run above 200/s, and `carry_wide_stages` was not tried.

## On paper: 240 billion triples

This is arithmetic from the run above, at 35 bytes a triple and three copies.

| | 40 billion, measured | 240 billion on the same machines | on 399 machines of 16 cores and 64 GiB |
| --- | --- | --- | --- |
| the median replica | 10.5 GB | 63 GB, which no such disk holds | 63 GB; with star files and room for a repair, a disk of 200 GB |
| data to memory | 1.3 times | 8 times, where chains cost four to five times the CPU | 1 time |
| the load | 11 minutes | 70 minutes | 9 minutes by the cores, but 66 GB from each loader at 170 MB/s take 6.5 by themselves |
| rebuilding a machine, at 130 MB/s | 80 s | 8 minutes | the same, unless it holds several shards that others rebuild side by side |
| the star on the type hub | 10 s | 60 s | 8 s |
| messages of a query | | the same | the same |

So the larger machines would give today's figures, and no better ones. To reach the targets at either size takes three more things:

1. **A network with round trips of a few tenths of a millisecond,** as in a real data centre. Here one takes 2 to 5 ms, and a typical query's limit is 12 ms before any work.
2. **Replicas for the busy bands before the traffic comes.** 10,000/s is four times the rate at which the proteins' shards fill, so they need about twelve replicas each, or eight times the cores.
3. **Counts under a hierarchy that are kept,** since their work grows sixfold with the graph, and sets the p99 already.
