# What the fixes cost on the main job

## 1e4bca27 (before) against 28a44299 (after)

Both built with `cargo build -q --profile quick --bin hexad` (no LTO) and run in turn on an otherwise idle 32-core AMD EPYC virtual machine. Each run: six fresh nodes (`hexad cluster up`), `hexad generate --triples 5M | hexad load`, then `hexad bench --triples 5M --duration 30 --warm-up 5 --check 30` against all six, at 200 queries/s and 50,000 triples/s. Times are in ms. CPU per query is all the nodes' CPU, writes included, over the 6,045 queries.

| run | query p50 | query p99 | write p50 | write p99 | CPU per query | errors | checked / wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before 1 | 3.49 | 31.3 | 16.05 | 37.3 | 12.39 | 0 | 553 / 0 |
| after 1 | 4.13 | 33.7 | 17.45 | 37.6 | 12.90 | 0 | 535 / 0 |
| before 2 | 3.10 | 31.8 | 15.51 | 36.4 | 11.86 | 0 | 561 / 0 |
| after 2 | 3.81 | 32.6 | 16.25 | 35.8 | 12.37 | 0 | 554 / 0 |
| before 3 | 3.37 | 31.1 | 16.05 | 35.4 | 12.48 | 0 | 546 / 0 |
| after 3 | 4.24 | 37.2 | 17.72 | 38.6 | 13.68 | 0 | 533 / 0 |
| change of median | +23% | +8% | +9% | +3% | +4% | | |

The median query is about 0.8 ms slower and the median write 1.4 ms. For query p50, query p99 and write p50, every run after is worse than every run before. For write p99 and CPU the ranges overlap, though CPU rose in each pair. Every run kept up and met all limits.
These are three short runs each on a small graph, and the worst (after 3) also waited longest for its host's CPUs (0.41 s against 0.11 to 0.14 s). Which fix causes the cost was not measured.

## 1e4bca27 (before) against 56b41e4a (after)

The same method, now that the commit log [syncs one more file](J25-torn-note-brings-back-a-refused-write.md). The first series met a busy host, so a second was run on a fresh machine. "Host wait" is how many seconds the machine's CPUs waited for the host's.

| run | query p50 | query p99 | write p50 | write p99 | CPU per query | errors | checked / wrong | host wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **first series** | | | | | | | | |
| before 1 | 3.48 | 33.0 | 16.25 | 36.1 | 12.32 | 0 | 555 / 0 | 0.09 |
| after 1 | 19.86 | 149.3 | 68.31 | 240.2 | 21.89 | 0 | 541 / 0 | 189.30 |
| before 2 | 8.86 | 65.9 | 31.71 | 77.4 | 19.62 | 0 | 548 / 0 | 102.91 |
| after 2 | 12.64 | 95.9 | 41.99 | 149.5 | 21.57 | 0 | 540 / 0 | 101.21 |
| before 3 | 7.90 | 55.2 | 28.94 | 57.0 | 20.56 | 0 | 559 / 0 | 56.82 |
| after 3 | 10.10 | 61.2 | 35.28 | 68.3 | 21.62 | 0 | 551 / 0 | 71.42 |
| before 4 | 7.65 | 58.1 | 28.98 | 60.6 | 19.59 | 0 | 540 / 0 | 64.81 |
| after 4 | 8.53 | 51.9 | 31.89 | 61.7 | 19.88 | 0 | 560 / 0 | 48.50 |
| change of median | +46% | +39% | +33% | +85% | +10% | | | |
| **second series** | | | | | | | | |
| before 1 | 3.61 | 33.5 | 16.57 | 37.3 | 12.77 | 0 | 560 / 0 | 0.15 |
| after 1 | 4.18 | 35.8 | 18.11 | 39.6 | 13.61 | 0 | 543 / 0 | 0.07 |
| before 2 | 3.26 | 30.6 | 15.33 | 35.9 | 11.99 | 0 | 543 / 0 | 0.06 |
| after 2 | 4.08 | 33.2 | 17.70 | 37.9 | 13.17 | 0 | 526 / 0 | 0.10 |
| before 3 | 3.24 | 32.1 | 15.30 | 35.0 | 11.89 | 0 | 555 / 0 | 0.08 |
| after 3 | 4.09 | 31.8 | 18.16 | 38.8 | 13.17 | 0 | 557 / 0 | 0.12 |
| change of median | +25% | +3% | +18% | +8% | +10% | | | |

On the quiet host, the median write is 2.8 ms slower, write p99 2.9 ms and the median query 0.8 ms. Except for query p99, every run after is worse there than every run before.
The first series mixes the fixes' cost with the host's load. But writes were slower in each of its pairs too, so the cost may be greater on a busy machine. All 14 runs kept up and met all limits.
At 28a44299 the median write had lost 1.4 ms. Half of the growth since comes from faster runs before, and the further sync was not measured alone. Nor was a disk with slower syncs.

## 1e4bca27 (before) against 66c7dde7 (after)

The same method, in one series on a quiet host.

| run | query p50 | query p99 | write p50 | write p99 | CPU per query | errors | checked / wrong | host wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before 1 | 3.36 | 31.9 | 15.80 | 35.8 | 12.57 | 0 | 546 / 0 | 0.10 |
| after 1 | 3.98 | 32.1 | 17.72 | 38.8 | 12.95 | 0 | 554 / 0 | 0.09 |
| before 2 | 3.75 | 33.1 | 16.74 | 37.4 | 13.04 | 0 | 564 / 0 | 0.22 |
| after 2 | 4.39 | 31.5 | 18.63 | 40.8 | 13.82 | 0 | 554 / 0 | 0.10 |
| before 3 | 3.47 | 32.7 | 16.11 | 36.1 | 12.45 | 0 | 563 / 0 | 0.10 |
| after 3 | 3.96 | 30.8 | 17.61 | 37.7 | 12.70 | 0 | 549 / 0 | 0.10 |
| change of median | +15% | -4% | +10% | +7% | +3% | | | |

The median query is 0.5 ms slower, the median write 1.6 ms and write p99 2.6 ms. For these three, every run after is worse than every run before. For query p99 and CPU the ranges overlap, though CPU rose in each pair. Every run kept up and met all limits.
The cost reads lower than at 56b41e4a (+25% and +18% for the median query and write), but about two thirds of that difference comes from slower runs before, and the runs after overlap on both figures, so it shows no gain. These are three short runs each on a small graph. Which fix causes the cost was not measured.

## 1e4bca27 (before) against dabc5c31 (after)

The same method, rebuilt from its description above, in one series on a quiet host. Each commit's own binary was its client.

| run | query p50 | query p99 | write p50 | write p99 | CPU per query | errors | checked / wrong | host wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before 1 | 3.61 | 33.6 | 16.38 | 36.8 | 12.63 | 0 | 545 / 0 | 0.10 |
| after 1 | 4.29 | 33.8 | 18.36 | 39.1 | 13.90 | 0 | 544 / 0 | 0.12 |
| before 2 | 3.83 | 33.7 | 17.07 | 37.1 | 13.42 | 0 | 567 / 0 | 0.11 |
| after 2 | 4.45 | 32.4 | 19.32 | 40.1 | 13.79 | 0 | 561 / 0 | 0.11 |
| before 3 | 3.68 | 32.2 | 16.53 | 37.7 | 13.30 | 0 | 541 / 0 | 0.10 |
| after 3 | 4.17 | 32.4 | 17.63 | 37.1 | 13.39 | 0 | 549 / 0 | 0.06 |
| change of median | +17% | -4% | +11% | +5% | +4% | | | |

The median query is 0.6 ms slower and the median write 1.8 ms, and for those every run after is worse than every run before. The other ranges overlap. It is another series than the last, so it shows no change since 66c7dde7.
