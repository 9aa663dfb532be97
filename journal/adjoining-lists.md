# Lists that adjoin, and where the targets for queries stand

**Problem.** After [the work at size](work-at-size.md), two counts and three chains still missed their targets. The evidence count was listed at 6.8 ms against the baseline's 4.7, so it might even have become slower.

Figures are ms of CPU for a query over all nodes, without LTO or writes. Two nodes with two shards and 100 million triples shared four cores of their own with the client, on a busy machine, and the builds took turns.
A round of a chain is 300, 200 or 40 random genes, and a round of any other row repeats one query. One build's figure drifts by a third between sittings, so only figures of one sitting can be compared.

**The evidence count had not become slower.** It took 3.5, 3.4 and 3.7 in a6ef1aed, against 3.8, 3.3 and 4.5 in 7c73128f. The two older figures were from different days.

## What was changed

| in the profile of a6ef1aed | [the change](../crates/store/src/derived/lists.rs) |
| --- | --- |
| Reading lists was 12% of the evidence count. Its samples rose along each stride of 16 values: a stride reads past a short list, into a line that had not been asked for. | All that the first stride reads is prefetched. That function now has 6%, and the search, which prefetches, has 8% in place of 5%. |
| It was 20% of the count under the root, whose lists have one to a few values each and lie end to end. | Lists that adjoin are decoded in one pass. |
| Searching was 20% of the type hub's star, with a rank for every key. | If a lot's keys are all there and no other lies among them, only the first and the last are ranked. |
| Counting codes was 22% of that star. | Eight are counted in each turn of the loop. |
| Entries that are only counted were read up to 65,536 at a time, which is 1.3 MB. | [At most 4,096 are](../crates/exec/src/operator/matching.rs). |

All five work within the lists or within one scan, so young layers, clears and limited tokens take the same way as before. They take no memory, and loads and writes do nothing for them.

| ten pairs, with the two stores swapped after five | ratio to a6ef1aed: median | worst pair |
| --- | --- | --- |
| the count under the root | 0.76 | 0.84 |
| classes of the type hub | 0.86 | 0.96 |
| evidence count | 0.90 | 0.99 |
| gene to trials | 1.00 | 1.06 |
| all paths | 0.99 | 1.24 |

**The five were not timed one by one,** since a build took eight minutes. The timed build also had the patch below.

## What did not pay

- **Writing answers.** [The patch](variants/short-copies-in-answers.patch) copies short punctuation without a call, tests a text for escapes 16 bytes at a time to its very end, and lists the wanted terms in a plain loop.
  Those functions had a sixth of all paths, and I expected a tenth less. It gained nothing that ten pairs show, and was not kept. My guess is that they wait for memory: a piece's escaped text is over 4 MB, and the answer is 15 MB.
  The kernel has a fifth of that query, copying 15%, and the wait for the IRIs' slots 7%.
- **Batches of 8,192 rows,** by the setting: the root took 23.0 against 23.8, and the star 82 against 89, on two stores that were not swapped. That is too little for a rule about scans whose keys stay in order.

The star still passes 4.7 million keys through a scan, a batch, a list of keys and a list of hits, which is over half of it. The chains stay flat: no function has over 8% of the evidence count.
After 25 s of writes, the search of memtables had another 6% of it, and the young runs' blocks 5%.

## The targets

One sitting, three rounds in turn. The answers that were compared, up to 20 for each row, were equal in both builds.

| | 7c73128f | now | target |
| --- | --- | --- | --- |
| top-k on the largest compound: 10 million; 100 million | 2.2, 2.2, 2.1; 6.9, 6.6, 6.5 | 1.0, 1.0, 1.0; 1.0, 1.0, 1.0 | 1.3 times: met |
| on the largest journal, for one year | 3.2, 3.2, 3.1; 9.8, 10.5, 11.0 | 2.6, 2.6, 2.6; 3.7, 3.8, 3.0 | 1.3 times: **missed**, at 1.5 |
| the count under the root | 75, 71, 87 | 26, 28, 25 | 15: **missed** |
| classes of the type hub | 458, 456, 461 | 84, 95, 86 | 60: **missed** |
| evidence count | 3.2, 3.2, 3.1 | 3.1, 3.0, 3.0 | 2: **missed** |
| gene to trials | 5.3, 5.2, 5.2 | 4.9, 4.8, 4.8 | 3.5: **missed** |
| all paths | 36, 35, 48 | 25, 27, 31 | 25: **missed**; up to 41 in another sitting |
| `FILTER(?x = "text")` | 715, 717, 718 | 0.7, 0.8, 0.6 | 2: met |
| the first 20 of a class by IRI | 322, 323, 321 | 0.8, 0.8, 0.7 | 3: met |
| `DISTINCT … LIMIT` on a chain | 35, 35, 33 | 2.7, 2.4, 2.4 | 15: met |

The targets were set on a day when 7c73128f took 0.9 to 1.5 times as long as here. The remaining targets were measured on 10 million triples, each figure with a new seed of the varied mix.

| | 7c73128f | now | target |
| --- | --- | --- | --- |
| a short query on six nodes, at 1,500 a second (`scripts/query-cost`) | 0.81, 0.84, 0.81 | 0.86, 0.84, 0.97 | 0.3: **missed** |
| one at a time on two nodes, as a share of Virtuoso's wait | 0.40, 0.25, 0.32 | 0.45, 0.32, 0.51 | 0.3: **missed** |
| the varied mix's top rate | | not measured | |

There the client ran on busy cores. Virtuoso 7.2.5 took 2.6, 4.6 and 2.8 ms, and gave 10 to 14 wrong answers in each 500; hexad gave none.

**One at a time, a query probably takes 0.1 ms longer than in 7c73128f.** With the client on the nodes' cores, the geometric means were 0.95, 0.82, 0.81, 0.83, 0.84 and 0.77 ms, against 0.84, 0.73, 0.71, 0.78, 0.71 and 0.69.
Even `ASK {}` takes about 0.04 ms more CPU, in a6ef1aed too. But a seventh pair, of short queries under `perf`, went the other way with 0.83 against 0.92, and its profiles showed no single cause.

## The peers

**QLever was not run.** Neither Debian 12 nor conda-forge had it. Its makers' package on PyPI, `qlever` 0.7.0, has only the Python tool that starts it. The machine had no CPU to spare for compiling it.

[The fifty queries](runs/results/fifty-more-queries.tsv) [ran again](runs/results/fifty-more-queries-on-ten-million.txt) beside Virtuoso, without the count along a path, on 10 million triples and the same four cores. All answers were equal.
Their constants were chosen for 20 million, so 11 of the 49 have no rows. Over the other 38, hexad took 0.26 of Virtuoso's time, and at worst 1.2 times. Over all it took 0.35.
