# What hedged calls, derived structures and fewer syncs cost six nodes

7c73128f and 986b88ea ran in turn, three times each, on an idle machine of 32 cores: six nodes, 30 million triples, builds without LTO. The oracle checked 19,698 answers, and none was wrong.

```sh
export TRIPLES=30M MIX_SEED=8317 TRAFFIC_SEED=8318 MAIN_SECONDS=20 COST_SECONDS=6 CLIENTS=24 FIGURES='costs main_job'
scripts/measure input && scripts/measure hexad target/quick/hexad
```

| | 7c73128f | 986b88ea | target |
| --- | --- | --- | --- |
| the main job's median, ms | 3.58, 3.95, 3.52 | 2.98, 3.18, 2.92 | |
| its p99 | 28.4, 26.5, 24.3 | 23.0, 23.2, 23.3 | |
| its writes' p99 | 39.8, 38.3, 38.2 | 25.2, 26.3, 25.0 | 20: **missed** |
| its busy cores | 2.4, 2.5, 2.3 | **2.7, 2.7, 2.7** | |
| CPU of a varied query at 2,000/s, without writes, ms | 1.75, 1.66, 1.61 | **1.82, 1.82, 1.80** | |
| of a short one at 4,000/s | 0.84, 0.82, 0.82 | **0.89, 0.94, 0.87** | 0.3: **missed** |
| a short query's median wait | 1.50, 1.45, 1.44 | **1.61, 1.72, 1.58** | no slower: **missed** |
| load, s | 7.0, 6.3, 6.4 | 6.1, 6.2, 6.3 | |

**Queries without writes cost 9% more CPU, and short ones wait a tenth longer.** The cause was not traced. Each call now has an account of its waits and a timer for its stand-in, and either may be it.
The main job's further cores fit [the writes' further rounds](../syncs-in-sequence.md#measured).
