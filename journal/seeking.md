# Seeking: the merge join of keys with a run

**Problem.** The first profile of the main job put about half of a query's processor time in the store's scan.
Its typical calls are 5,000 sparse keys with ten matches each, and 20,000 to 50,000 keys tested against one class.
The aim was 100 ns a sparse key. The first version took three to four times that.

All times are from `measure read` (`crates/store/examples/measure`) on one of two shards of 100 million triples,
on a quiet 8-core virtual machine, best of three rounds with fresh random keys. The same binary varied by 10 to
20% from one quarter of an hour to the next, so compare only within a table.

## What worked

| ns a key | one seek at a time (5391558) | groups of blocks (6fdbe16) | searches in step (2e86e78) |
| --- | --- | --- | --- |
| PSO, one key: a whole scan, with its snapshot | 731 | 875 | 906 |
| PSO, 100 keys of 10 rows | 425 | 267 | 303 |
| PSO, 10,000 keys | 292 | 163 | 183 |
| PSO, 100,000 keys | 174 | 110 | 98 |
| POS, 10,000 keys of 33 rows | 281 | 240 | 242 |
| exists, 10,000 keys | 59 | 89 | 63 |
| exists, 100,000 keys | 41 | 61 | 27 |
| one long range, a row | 2.1 | 2.5 | 2.3 |

**Groups of blocks.** A sparse seek does little arithmetic. It is a chain of seven dependent reads, each a miss in
the processor's caches. So a sweep takes each step for 16 blocks before the next, and prefetches in between. On a
shared machine whose memory was busy this was worth much more: 1,079 ns fell to 190 for 10,000 keys. It made
dense keys and single keys slower.

**Searches in step.** With dense keys the wait is each binary search's own chain. The slope of a column gives every
key a window of the same length, so four searches can run together without a branch. Where a block has far fewer
entries than keys, as young runs do, the entries search the keys instead. Sparse keys paid about 10% for this.

**A cold disk.** A group's reads are now all started, without waiting, before the first is waited for. With the run
dropped from the page cache every 20 ms, one key takes 44 µs, and 100 keys take 13.6 µs each. Before, one key took
53 µs, and the case of 100 keys did not finish within the 50 s that I gave it.

So the aim of 100 ns is met for 100,000 keys, and missed by half or more for 10,000.

## What did not

- **AVX2 and BMI2** (`-C target-cpu=x86-64-v3`): 200 ns against 205. The binary stays portable.
- **Huge pages.** The prefetch instructions themselves were hot, so I blamed address translation. With huge pages
  10,000 keys took 200 and 200 ns in two runs, against 218 and 196. In a cluster of six 2 GiB nodes, a query took
  6.6 and 6.9 ms of processor time, against 7.3 and 6.7. That is noise, and they stayed off [for the time being](waiting-for-memory.md).
- **Counting the first four steps of a gallop without branches:** 218 and 196 ns, against 211 and 217. Not kept.
- **Not reading the stamps of young blocks** (687c642). A profile on the busy machine made this look large. It is
  worth 10 to 15% on long ranges and on nothing else.

## With young layers

Each run and delta is joined with the keys by itself, and only matches are merged. After five minutes' worth of
writes (`measure live`: 7.8 million triples, 5% of them deletes), against the freshly loaded shard:

| ns a key | loaded | after the writes |
| --- | --- | --- |
| PSO, one key | 988 | 2,229 |
| PSO, 10,000 keys | 205 | 286 |
| POS, 10,000 keys | 252 | 454 |
| exists, 100,000 keys | 29 | 38 |

That is not "nearly free". There are no Bloom filters, because in POS they would seldom say no: new papers mention
old compounds, so the young runs really do have matches. They might pay in PSO; I did not try [until later](columnar-scans.md).

In the main job at 200 queries/s and 50,000 triples/s, six nodes on that one machine, the store was then 31% of
the processor time, writing included. The search inside blocks was 9%, and finding blocks in directories 6%.
