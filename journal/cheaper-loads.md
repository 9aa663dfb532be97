# Cheaper loads

**Problem.** 40 billion triples took [14 minutes](runs/forty-billion.md#the-load), and [32](runs/forty-billion-again.md#the-load) with a band for literals. The step for terms took a median of 300 s, while machines were half idle.

## What the terms wait for

In the first run they waited for the limit of 32 dictionaries, and for the log's room for numbering. Both have [been mended](merging-amid-loads.md). What remains is CPU on the slowest machines: every wave needs all replicas of its shards,
so the idle time of a quick machine says little. I had planned to overlap two waves in each loader, and dropped that for this reason, without building it.

A profile of 133 loads of 600,000 triples into one node gave these costs. They are scaled to one machine of the full size, which loads 100 million triples and holds 300 million.

| s of CPU on each machine | before | now |
| --- | --- | --- |
| the loader | 300 | 230, measured below |
| merging the dictionary amid the loads | 115, for about four rewrites | 30, by counting |
| look-ups | 35 from the cache; perhaps three times that at full size | about the same |
| the floor for the terms: each distinct term hashed, sent and found once, and each new one compressed once, at 0.5 µs | 40 | |

A band for literals puts four times the dictionary on its machines. The rewrites alone then took some 500 s on one thread, so they fell behind, and each further run slowed the look-ups.

## Decision

1. **Amid loads, dictionaries are merged twenty at a time, and the results are left alone** until the list has forty. A run costs a look-up about 15 ns, and a rewrite costs a term about 500. Leaving all 399 unmerged would cost a look-up over 2 µs, by arithmetic.
2. **The second look-up of a new term reads only the runs that came since the first.** It is there to find who won a race. From format 17 on it [names the commit](../crates/load/src/lookup.rs) at which the term had no id.
3. **The loader deals its quads out by shard, and [sorts each shard's in memory](../crates/load/src/runs/batch.rs).** It used to sort each chunk six ways, write that, and merge the pieces. A part of 100 million triples has 750,000 for each of 133 shards, which fit.
   Only the first column of each side is sorted as a whole, and the other orderings follow from it. A larger share is sorted in batches, which are merged as before.
4. **Terms are sorted by eight bytes at a time.** IRIs share their first thirty, which every comparison passed.

25 million triples of the large graph into 133 shards on one node, with `--threads 2`, one run each. Nearly all terms were new, where a quarter are at full size.

| | parse, s | terms | sort | index | CPU, s | temporary files |
| --- | --- | --- | --- | --- | --- | --- |
| 7c73128f | 9.9 | 14.4 | 7.6 | 6.7 | 74.6 | 1.3 GiB |
| now | 10.1 | 11.4 | 2.9 | 5.3 | 56.8 | 0.86 GiB |

The column for terms shows the fourth change, and the next two the third. The first two were not measured apart.

399 loaders of 100,000 triples at once, into eight nodes of 3 GiB with the band for literals, on 16 quiet cores. Three runs each, in turn. Every loader committed, and every count was exact.

```sh
scripts/many-loaders BINARY --nodes 8 --zones 1 --node-memory 3GiB --loaders 399 --triples 100000 --piped --bands= --merged
```

| | e7d4d146 | now |
| --- | --- | --- |
| until the last commit, s | 37.5, 37.8, 33.8 | 37.8, 39.2, 36.3 |
| CPU of the loaders, s | 276, 248, 242 | 240, 229, 220 |
| of the nodes, until they were at rest | 247, 237, 248 | 226, 218, 206 |

**That is a tenth less CPU, and no sooner.** Such small loads mostly cost their files and their turns in the log. The script also counts the triples first, so for 30 s the nodes took only 32 runs, and the first change had little to do.

At full size, with these changes, half the loaders had ended after about seven minutes and nine in ten after eight and a half. None failed, but [the last waited for one replica](wide-merges.md#at-full-size-one-replica-held-up-the-last-loads).

**Look-ups now leave out the beginnings that sorted terms share.** In a test, an IRI of 39 bytes then takes under 10. By arithmetic that halves the 5 GB which a machine sent in this step at full size, and saves about a twentieth of its CPU there. No load was timed.

## Beside queries

Six nodes and their client shared four cores, with 3 million triples and the main mix at 840/s, which is 70% of the top rate. One run of 7 s each, while the machine was busy. The command ran on other cores.

| | calm | a backup in N-Quads | a load of 5 million triples |
| --- | --- | --- | --- |
| p99, ms | 178 | **554** | 221 |

No query failed. The backup misses the target of twice the calm p99, and its cause was not traced. The load's 7 s ended before its commit, so its merges were not measured.

## What is left

- **A triple still costs the loader 2.3 µs here, against a floor near 0.5.** No function has over 6% of that. The table of terms has a tenth, IRIs' syntax 6%, and compressing the temporary text 4%.
- **The band for literals still costs a load of the full size.** By these figures its machines need about 410 s of CPU for the terms, against 215 when literals are hashed, and then index four times the text for search. So the manual still advises `--hash-literals` for such a load.
  Only spreading a band's look-ups over other machines would end that.
