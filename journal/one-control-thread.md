# One control thread

**Problem.** On six nodes the main job kept [17% more cores busy](runs/small-clusters.md#six-nodes-beside-7c73128f) than at 7c73128f, and nobody knew why.

Unless it says otherwise, figures are of six nodes of 4 GiB and their client on 8 or 12 cores of a busy VM, with 10 million triples, ext4 without a journal, and no LTO.

## The cause

It is the number of rounds. 7c73128f [gathered](syncs-in-sequence.md#gathering) the main job's writes, and they are now sent as they come. These are counts a second over all nodes, from `perf record -e raw_syscalls:sys_enter`, in one run of each.

| | 7c73128f | 3a4bbd0e |
| --- | --- | --- |
| rounds of the log, by the openings of the note's copy | 46 | 77 |
| syncs | 1,630 | about 2,830 |
| context switches of the log's threads | 8,700 | 13,100 |
| of the ordinary threads | 8,000 | 10,600 |
| busy cores; the writes' p99, ms | 2.54; 44 | 2.82; 33 |

So the cores bought the writes' shorter wait. The log's threads were a third of the profile, and their own code little of that. Most was syncs, and waking threads.

## Options

A node had a control thread for every four cores. A round has about ten steps on each voter, and at many of them tokio woke a second thread, which found nothing to do.
Each figure is one run of 4 or 5 s, in turn. The four runs of a row had four seeds. Rows with two had the first two, but for the last row, which had the others.

| the main job | busy cores | its writes' p99, ms |
| --- | --- | --- |
| three control threads | 2.46, 2.23, 2.43, 2.72 | 27.5, 18.9, 25.6, 28.2 |
| **one** | **2.18, 2.01, 2.27, 2.27** | 27.0, 71.7, 18.8, 19.3 |
| three, with [the queue of the ordinary threads](one-warm-thread.md) | 2.17, 2.34, 2.56, 2.72 | 22.3, 20.6, 24.7, 20.0 |
| three; ticks of up to 2,048 entries are applied without a change of thread | 2.30, 2.19 | 18.3, 16.6 |
| three; shown commits are never written ahead | 2.33, 2.23 | 23.1, 24.2 |
| one, with that queue and those ticks | 2.19, 2.35 | 17.2, 17.2 |

With one thread a short query took 0.96 and 0.90 ms against 0.99 and 1.09, and 32 writers reached 558,000 and 532,000 triples/s against 547,000 and 446,000. The 71.7 ms were not traced.

**On an idle machine it gains less.** These ran in turn with `scripts/measure`, on 16 cores beside the client's 16, with 30 million triples. No checked answer was wrong.

| | four control threads, 5423a47a | one |
| --- | --- | --- |
| the main job's busy cores | 2.7, 2.8, 3.0 | 2.7, 2.7, 2.7 |
| its p99, ms | 22.2, 20.9, 23.6 | 23.6, 22.9, 22.0 |
| its writes' p99 | 23.9, 23.7, 28.1 | 25.2, 25.4, 25.2 |
| CPU of a varied query, ms | 2.04, 2.18, 2.27 | 2.07, 2.05, 2.28 |
| of a short one | 0.92, 1.00, 1.02 | 0.93, 0.90, 1.00 |
| peak writes, thousand triples/s | 611, 596, 545 | 569, 548, 580 |
| CPU of the whole run, s, by the host | 396, 410, 412 | 388, 382, 406 |

By the medians that is 4% less CPU, and 4% fewer peak writes, which is within their spread. It was kept, since the main job took less in six of seven pairs and more in none. **It does not win back the 17%.**

**A node now has one control thread for every 32 cores.** Nodes of up to four cores always had one, and so had every run on many machines. The price is that a large node's leader has one core for the log's messages and their TLS.

- The queue gains nothing that shows, since a finished sync wakes the pool from outside, and tokio then wakes two threads anyway.
- Applying larger ticks in place may gain a little. It was left, because such a tick can start a merge of memtables, which would hold up the thread's queries for milliseconds.
- [The switches](variants/control-thread-switches.patch) are kept.

## What is left

These are shares of one profile each, with call stacks. No function of ours has 2% by itself.

| the main job, in its first 15 s | | a short query, at 3,000/s | |
| --- | --- | --- | --- |
| queries' tasks and coordinators | 18% | the snapshot: the voters' side | 16% |
| the log's writer, with its syncs | 8% | and the caller's, without reading the replies | 11% |
| making derived structures, which ends once they are there | 7% | planning, dispatching and the entry node's own tasks | 15% |
| memtables; merges; flushes | 5%; 5%; 3% | HTTP and parsing | 15% |
| noting shown commits | 2% | `memmove`, from over twenty places | 4% |

**A short query of 0.3 ms is out of reach by tuning.** Its snapshot alone takes nearly that. Asking three of six voters would save a third of it, and [is not safe](group-commit.md#what-was-not-built) while voters change.
