# The index format

**Problem.** Six orderings and a dictionary must fit in about 24 bytes a triple, which leaves 3 bytes for an
index entry. The same bytes are the hot loop of every query, and most of its calls are *sparse*: thousands of
sorted keys, each in another block, each with a handful of matches. A codec that is quick to decode whole is no
use if a seek wants ten entries of a thousand.

Figures come from `crates/store/examples/measure` (its header has the commands), on the first of two shards of
the benchmark's graph. Sizes are exact. Times on this page are from a shared machine under heavy load, with the
rivals run side by side: trust the ratios. [Seeking](seeking.md) has times from a quiet one.

## The codec

Commit 7413b67 (`measure rivals`, removed in 9f8b122) has two rivals on the same entries and keys: RDF-3X's
byte-wise deltas, and those under zstd. 20 million triples; PSO, 10,000 keys a call, all blocks in memory.

| codec | entries a block | six orderings, B a triple | ns a key |
| --- | --- | --- | --- |
| byte-wise deltas | 128 | 27.0 | 1,343 |
| byte-wise deltas | 1,024 | 25.1 | 3,120 |
| the same under zstd | 128 | 22.2 | 1,816 |
| the same under zstd | 1,024 | **16.6** | 6,669 |
| **a trie of bit-packed columns** | 1,024 | 17.6 | **300** |

The rivals got less tuning than the winner. But their trouble is built in: large blocks make them small and
small blocks make them fast. A block that is searched in place has no such conflict, and it is cached at its
size on disk. I did not use the `bitpacking` or `fastlanes` crates: they are built to unpack 128 or 1,024
values at once, and what was needed is one shift and one mask.

A column is either a *line* (base, slope, residual) or *clusters* (a few bases, and an offset). Each earns its
place; I switched them off in turn in `codec/column_encoder.rs`. 10 million triples, B a triple:

| | SPO | SOP | PSO | OSP | OPS | POS | dictionary | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| both | 3.63 | 3.70 | 2.56 | 2.47 | 2.41 | 2.37 | 4.71 | **21.9** |
| no slopes | 3.89 | 5.13 | 3.10 | 4.22 | 3.00 | 2.74 | 5.50 | 27.6 |
| no clusters | 9.24 | 10.54 | 2.59 | 3.18 | 2.66 | 2.37 | 4.74 | 35.3 |

I had planned bitmaps with rank and select for the trie's offsets. A sloped column stores them in a few bits,
and needs no second mechanism.

## The block size

One constant, `BLOCK_ENTRIES_MAX`; 10 million triples.

| entries | B a triple | PSO, 10,000 keys | exists, 100,000 keys | PSO, 100 keys, with a cache far too small |
| --- | --- | --- | --- | --- |
| 256 | 23.6 | 110 ns | 37 ns | 1,012 ns |
| **1,024** | 21.9 | 88 ns | 47 ns | 838 ns |
| 4,096 | 21.9 | 87 ns | 68 ns | 1,030 ns |

It matters less than I expected. Small blocks repeat their cluster bases; large ones widen the residuals.

## A cache, or mapped files

The budget counts only anonymous memory, so mapped files would turn all of the machine's page cache into ours
for nothing. But mapped bytes can change after they were checked. To serve no damaged byte, a block must be
copied and checksummed at every use. Commit ba52d66 does that (removed in 1765349). 100 million triples, ns a key:

| | cache, everything fits | mapped | cache of 15 MiB, two misses in three |
| --- | --- | --- | --- |
| PSO, 100 keys | 239 | 939 | 1,983 |
| PSO, 10,000 keys | 149 | 711 | 1,678 |
| PSO, 100,000 keys | 128 | 158 | 333 |
| terms of 10,000 ids | 266 | 638 | 3,505 |

Mapping wins once the cache misses more than about a quarter of the time, so this is not one-sided. I kept the
cache. A shard's hot blocks are a small part of it; a truncated or unreadable mapped file is a SIGBUS where we
need an error and a repair; and the simulated disk cannot be mapped, so the simulation would test other code
than runs. Because a hit is ten times as fast as a miss, the cache now gets whatever the other pools do not need.

The cache has no hash table: a directory page owns one slot for each of its blocks. Directories are cached
too. Kept in memory they would take about 45 MB for 100 million triples, three times the cache of a 128 MiB node.

## Wrong turns in the encoder

Finding clusters by sorting each column was a fifth of all the CPU time of `measure live`. A sample of 96 values
(26d1b7b) cut that to a third. On 20 million triples it cost 0.2 B an entry in SPO and SOP, which I put down to
sampling and accepted. On 100 million it cost 0.5 B, and was a mistake: a sample with 60 different objects
passed for a small dictionary. A value seen once now stands for as many as the sample skipped (8918d39).
On 100 million triples a shard takes **22.3 B a triple**, against 22.1 with the full sort. The tables above for 10
and 20 million triples were measured before that fix.

## What the tests found

- `tests/store/histories.rs` runs random commits, clears, loads, flushes, merges, copies, splits and crashes
  inside any write, and compares every snapshot with plain sets. It passed the first time, which proved
  nothing, so I planted nine bugs. The suite caught seven.
- One survivor showed a quad twice when its versions lay either side of the boundary of two uniform blocks.
  Random data almost never does that. It has a test of its own now.
- The other leaves out the sync of the folder before the manifest is replaced. The simulated disk kept name
  changes in order, which POSIX does not promise. Now half of its power cuts keep any of them, and the suite catches it.
- The decoders are fuzzed (`crates/store/fuzz`): ten minutes and 9 million inputs on the first version, and again
  on the last, found nothing. They are written so that bad bytes give nonsense rather than a panic; it is the
  checksums that keep nonsense out.
