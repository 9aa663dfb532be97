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
