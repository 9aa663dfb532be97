# Scans that decode into columns and skip young layers

**Problem.** In the main job with the writes on, scans and the dictionary took about a quarter of a cluster's processor time, and applying,
flushing and merging a tenth (30 million triples, six nodes, 200 queries/s, after 100 s of writes). A scan then had about nine layers: up to five
runs and four memtables. Each was opened even for one key, and each row was copied as a 40-byte struct three or four times.

## How I measured

The machine was shared, at a load of 100 to 200, and the same work cost up to twice as much from one minute to the next. So I recorded every call that one
node made to its store during 40 s of the main job, commits included. A small program then replayed them against the old and the new store in one
process, call by call in turn, and compared the answers and the thread's processor time. The recorder was a throwaway, and is not in the repository.
Trust the ratios: the times are about three times those of [a quiet machine](seeking.md).

| calls during 30 s, about 1,000 queries | before, ms | after | times as fast |
| --- | --- | --- | --- |
| PSO, one key | 19.6 | 10.8 | 1.8 |
| PSO, over 1,000 keys of 8 rows | 384 | 260 | 1.5 |
| POS, over 1,000 keys of 28 rows | 209 | 146 | 1.4 |
| POS, one key of 29,000 rows | 137 | 113 | 1.2 |
| exists, one key | 5.1 | 2.0 | 2.6 |
| exists, 31 to 1,000 keys | 78 | 54 | 1.5 |
| terms of 31 to 1,000 ids | 115 | 75 | 1.5 |
| terms of more | 182 | 152 | 1.2 |
| ids of one term | 6.0 | 6.4 | 0.9 |
| **all reads** | 1,698 | 1,227 | **1.4** |
| all reads, with 12% of the subjects deleted | 2,023 | 1,586 | 1.3 |
| applying, in a later run | 517 | 494 | 1.05 |
| flushing and merging, in that run | 1,273 | 1,371 | **0.93** |

So reads gained less than the twice that I aimed for, and the filters and the new encoding made flushing and merging a little dearer.

## What was kept

- **Hits, then rows.** Each layer is searched for the ranges that match a key. Those are decoded in key order straight into the caller's columns.
  A key that only one layer has is never compared or moved. Otherwise the layers' rows are appended oldest first, and merged only if they overlap.
- **A bitmap of dead entries in each block that has any** (594d8ee). One tombstone used to make a reader decode the commit of every row in its block.
  In scans of many keys in POS, that one read was the hottest line.
- **Bloom filters on memtables and young runs,** for scans of up to 256 keys. They are kept only in memory, in at most an eighth of the cache, so they
  cost no disk and no format. The price is that a run has none after a restart, until it is merged. A merge starts from a copy of its oldest input's
  filter. Without that, and with filters for all six orderings, building them was the hottest function of the replay.
- **Index pages are fetched in groups too,** as blocks already were. A block now costs four atomic operations instead of eight.
- **A dictionary's index pages share their FSST symbols** for as long as those compress within 3% as well. A few hundred ids used to touch
  a hundred tables of 2 kB. The directory also has each block's first key now, so the id of a new term touches no block of an older run.

## What was not

| tried | result |
| --- | --- |
| Merging PSO and POS once a run is 8 or 16 times the later ones, instead of 3 | Reads were 1.22 and 1.24 times as fast as the old store's, against 1.20. Merging cost 1.15 and 2.4 times as much. |
| Filters for scans of thousands of keys, where the filter is small | 1.34 against 1.39. A search passes over many keys at a time, and a filter cannot. |
| Unpacking eight codes at once with AVX-512 | Slower for lists of ten. Used only from 32 values on, long ranges went from 1.21 to 1.37, and all reads from 1.39 to 1.39. That does not pay for 80 unsafe lines. |
| Building a block's trie and its summary without branches | Flushing and merging took as long as before. |
| Locating updates in the oldest run, as QLever does | Not built. It costs a seek in the base for every written entry, in each ordering and again after every large merge. Filters skip the same layers. |

**My wrong guess** was that copying rows was half of the cost, as the profile by function said, and that columns would make scans twice as fast. The
first version gained 12%. The time that the profile gave to copying was the first read of each block's bytes, and it moved to whoever read them next.
What is left is flat: no source line has 5% of the reads, and the hottest are prefetches.

## Size

SPO and SOP mix the objects of all predicates, so a class, which is a third of them, took as many bits as a literal. Their object columns now give
[frequent values](../crates/store/src/codec/frequent.rs) short codes (2366bb1), which makes both 6% smaller. The benchmark's graph of 30 million triples
went from 22.0 to **21.6 bytes a triple**. I did not measure 100 million, or a graph that is mostly links. There this helps only as far as a few objects
are popular; the gaps in sorted lists are still not exploited, and ids lose whatever order the IRIs had.
