# Chains: the class comes to the rows

**Problem.** Five-hop chains were 71% of the main mix's CPU. The aim was half of bca937f's for all four classes. **Only the evidence count has reached it.**

## The profile

With 100 million triples on two shards, a chain seeks 10,000 papers, finds 100,000 trials, ships them to their shards, and tests each against a class. No function had over 8%.

| share of the CPU | evidence count | gene to trials | all paths |
| --- | --- | --- | --- |
| the store: seeking, decoding, reading terms | 28% | 39% | 23% |
| operators, rows and the exchange | 23% | 12% | 9% |
| copies, iterators and the allocator, mostly for those | 17% | 14% | 16% |
| writing the answer | 0 | 1% | 11% |
| the kernel | 12% | 14% | 25% |

Every task read the class into a bitmap again: 450,000 entries for 50,000 rows. Where the rows were too few for that, each cost a sort and a seek.

## Options

| | |
| --- | --- |
| A class's bitmap that follows every commit | It must be right through loads, clears, repairs, splits and old snapshots. Not built. |
| A bitmap for each run | A row would be tested against every layer. Not built. |
| **[One bitmap for a list of runs](../crates/store/src/derived/classes.rs),** with the memtables beside it | Runs never change, so it is never stale: it is of the snapshot's runs or it is not used. It is made again after a flush, once seeks have cost as much. Built. |
| Proving once that every object of a predicate is in the class | One write can end that, on any shard. Not built. |
| Shipping only the distinct ids, and getting back those that fail | A further stage, and nine in ten ids are distinct. Not built. |
| **[The bitmaps come to the rows](../crates/exec/src/operator/test_here.rs),** and the test runs inside the hop's merge join | Each task asks each shard whether its copy still holds, and gets what the memtables change. That is quadratic in the shards, so the planner prices the calls, and stops at 8. Built. |

The bitmaps leave out the buckets of other shards. So one of 133 shards needs a bit for each of its own IRIs, some 3 MB at most, and not 133 times that. A cluster of that size gets only the first of the two changes, and was not measured here.

## Each change's own gain

CPU of six nodes for a query, in ms, with 100 million triples and no writes. The nodes had 16 cores of a quiet 32-core VM. The builds were without LTO, and ran in turn, three times.
The three rows after the first are one build, with parts switched off. No checked answer was wrong.

```sh
hexad bench --triples 100M --only evidence-count --rate 600 --write-rate 0 --duration 3 --check 20 --traffic-seed 771   # all paths: 60 a second
```

| | gene to trials | evidence count | gene to disease | all paths |
| --- | --- | --- | --- | --- |
| bca937f | 17.3, 16.1, 16.7 | 19.1, 19.2, 19.1 | 7.9, 7.8, 7.5 | 62, 56, 61 |
| neither change | 15.0, 15.5, 14.0 | 17.7, 19.8, 17.4 | | |
| cached bitmaps | 13.1, 13.8, 12.4 | 12.7, 13.4, 12.5 | | |
| and the test in the hop | 12.9, 12.7, 13.3 | 9.3, 8.7, 8.5 | 7.2, 6.9, 7.0 | 57, 56, 51 |
| **of bca937f's, by the medians** | **0.77** | **0.46** | **0.89** | **0.92** |
| the same without the changes to seeks below, as it is now | 12.6, 13.2, 12.2 | 9.2, 9.5, 8.4 | | |

By their shares of the mix, the four together take 0.75.

## Wrong guesses

- **"Shipping is the cost."** Gene to trials now ships 10,000 rows in place of 100,000, and gained nothing from it that shows. The test of a row takes 7 ns, and 70% of that was the wait for the bitmap's word.
  Tasks land on any core, so the bitmap is cold, and the seeks stream 3 MB through the same cache. The evidence count gains because it no longer builds or groups its rows either.
- **Fewer instructions for that test,** and outcomes noted in a word so that misses overlap. Neither showed. They are kept, since a warm bitmap gains from them.
- **Cheaper seeks.** Three changes together: every eighth key of a directory page in its header, in place of a guess by interpolation; asking for a block's columns five blocks ahead, and not a whole group at once;
  and short ways through a block that has one predicate and one key. The last row above is without them. Time moved from one function to the next, and the sum stayed. They are in the commit
  "Find blocks by fences, and overlap a sweep's waits with its work", and were taken back. They might pay where each key has a directory page of its own, which was not tried.

## The roofline

A sparse seek reads about 12 cache lines: the directory, the slot, four of the block's header, five of its keys and starts, and the entries. At about 8 ns a line for one core, that is 100 ns, and it takes about 250.
With 14,000 seeks, 100,000 rows at 2 ns, and six stages at some 0.3 ms, gene to trials could take about 3.5 ms, and 4 with its text. It takes 12.6.

To halve the seeks they must touch fewer lines, which takes another layout: an array of offsets by dense id would need three. That is a second copy of the predicate, or a new format of runs.
All paths is the text of its answer: over 400 ns a row, in eight passes of which none has a tenth. Gene to disease mostly meets in the middle, and has no large test.
