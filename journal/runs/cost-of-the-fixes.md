# What the fixes up to 5c3c0733 cost

14e1b461 and 5c3c0733 ran in turn, three times each, on a machine that ran nothing else: 32 AMD EPYC cores and 125 GiB. No run waited over 0.2 s for its cores.
Six new nodes with default settings (1 GiB each) shared 16 of the cores, and the client had the rest. The builds had no LTO, and the client was 14e1b461's for both.
Each run loaded 20 million triples, and then ran the main job for 30 s: 200 queries/s beside 50,000 written triples/s. All six had the same 6,063 queries. There was no other series.

```sh
# In each of two checkouts, start/ (14e1b461) and candidate/ (5c3c0733):
cargo build --profile quick --bin hexad
CLIENT=$PWD/target/quick/hexad TRIPLES=20M scripts/measure input
# For each run. The table's further digits are from results/main-job.json.
export CLIENT=$PWD/../start/target/quick/hexad TRIPLES=20M MEMORY_GIB=6 TRAFFIC_SEED=7341 CLIENTS=24
MAIN_SECONDS=30 FIGURES=main_job GIVE_UP_SECONDS=100 scripts/measure hexad target/quick/hexad
```

| in the order of the runs | 14e1b461 | 5c3c0733 | change of the median |
| --- | --- | --- | --- |
| load, s | 4.6, 4.3, 4.3 | 4.3, 4.7, 4.5 | +4% |
| queries' p50, ms | 3.69, 3.78, 3.43 | 3.72, 3.74, 3.77 | +1% |
| queries' p99, ms | 29.7, 29.4, 26.7 | 30.7, 29.6, 29.8 | +1% |
| the slowest query, ms | 200, 223, 183 | 234, 221, 224 | +12% |
| writes' p50, ms | 12.1, 12.7, 11.8 | 12.5, 12.3, 12.4 | +2% |
| writes' p99, ms | 27.1, 30.6, 28.6 | 28.0, 26.9, 28.5 | -2% |
| triples written a second | 50,003, 50,037, 49,988 | 49,978, 50,010, 50,004 | |
| the nodes' busy cores | 3.07, 3.12, 2.86 | 3.07, 3.06, 3.06 | -0.5% |
| failed queries and writes | 0, 0, 0 | 0, 0, 0 | |
| wrong answers, of those checked | 0 of 440, 429, 430 | 0 of 448, 428, 443 | |

- **These runs show no clear cost.** For the load, both p50s, the writes' p99 and the CPU, the new median lies within the old range. Every class kept its limit in every run.
- **Two medians lie just above the old range:** the queries' p99, by 0.1 ms, and the slowest query, by 2 ms. That query is an "all paths" in each run, and a single sample. Neither was traced.
- **A cost of a few percent cannot be ruled out.** The old commit's own runs differ by 7 to 13% in those five figures and the p99, and by 22% in the slowest query.
- **This says nothing of** the top rate, peak writes, other kinds of query or update, faults and recovery, long runs, larger graphs or a real network. The fixes were timed together, not one by one.
  The answers were checked by sample, and the figures are not comparable with those on 100 million triples.
