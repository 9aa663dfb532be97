# Six nodes at version 0.3.0, beside 7c73128f

7c73128f and b1ebc969 ran in turn, three times each, on an idle machine of 32 AMD EPYC cores. Six nodes had 16 of them, 24 GiB and 100 million triples. The builds had no LTO, and the client was b1ebc969's for both.
The oracle checked about 6,000 answers in each run, and none was wrong.

```sh
cargo build --profile quick --bin hexad
export CLIENT=$PWD/target/quick/hexad MIX_SEED=9511 TRAFFIC_SEED=9512 CLIENTS=24
export MAIN_SECONDS=20 COST_SECONDS=5 STEP_SECONDS=4 FIRST_RATE=2400 PEAK_SECONDS=6
scripts/measure input && FIGURES='costs main_job search peak_writes' scripts/measure hexad target/quick/hexad
```

| | 7c73128f | b1ebc969 | target |
| --- | --- | --- | --- |
| the main job's median, ms | 3.97, 4.38, 4.07 | 3.68, 3.68, 3.36 | |
| its p99 | 35.5, 31.5, 30.6 | 31.4, 31.1, 29.0 | |
| its writes' p99 | 37.8, 39.8, 39.3 | 25.6, 27.7, 25.9 | 20: **missed** |
| its busy cores | 2.5, 2.6, 2.5 | **3.0, 2.9, 2.8** | no more: **missed** |
| the main mix's top rate within all limits, beside the writes | 3,000, 3,000, 3,150 | 3,450, 3,150, 3,450 | |
| CPU of a varied query at 2,000/s, ms | 2.64, 2.55, 2.40 | **2.84, 2.69, 2.64** | no more: **missed** |
| of a short one at 4,000/s | 0.90, 0.95, 0.90 | 0.98, 0.86, 0.89 | 0.3: **missed** |
| peak writes, thousand triples/s | 569, 543, 580 | **492, 506, 431** | no fewer: **missed** |
| load, s | 20.3, 19.3, 19.7 | 17.4, 17.2, 17.1 | |
| bytes a triple, for one copy | 23.7 | 23.7 | |

- **The main job waits less, and takes 16% more CPU,** which is for [its writes' further rounds](../one-control-thread.md).
- **Peak writes are 14% lower, and a varied query takes 5% more CPU.** Neither was traced. One control thread may be 4 of those 14.
- **Each rate ran for 4 s, so none is shown to last.** In b1ebc969's first run, 3,300/s broke a limit and 3,450/s then held.
  In its third, the writes had a p99 of 2.5 s at 3,450/s, which the search does not count against a rate, and the peak writes after that began at 305,000. That was not traced either. The other five runs had 77 to 107 ms at their top rates.

## An earlier series

The same had run just before. Its host became busy during the second run, and stayed so through the fourth: the machine waited 105, 735 and 350 s for its cores, where every other run waited 5 s at most. That is why it was repeated.

| in the order of the runs | 7c73128f | b1ebc969, busy | 7c73128f, busy | b1ebc969, busy | 7c73128f | b1ebc969 |
| --- | --- | --- | --- | --- | --- | --- |
| the main job's p99; its writes', ms | 39; 39 | 33; 27 | 111; 158 | 64; 113 | 32; 36 | 25; 25 |
| its busy cores | 2.6 | 3.0 | 4.1 | 3.6 | 2.4 | 2.6 |
| the top rate | 3,450 | 2,400 | 1,200 | 2,100 | 3,450 | 3,600 |
| CPU of a varied query; of a short one, ms | 2.47; 0.87 | 2.54; 0.91 | 3.90; 1.31 | 4.17; 1.36 | 2.40; 0.90 | 2.49; 0.86 |
| peak writes, thousands | 622 | 181 | 210 | 292 | 582 | 562 |
| load, s | 19.9 | 15.5 | 36.0 | 28.3 | 19.6 | 16.3 |

7c73128f reached 3,450/s twice here, so the gain in the top rate is within the spread.
