# What a query costs after direct calls

c07b5d4a against bca937f. **A query takes 0.68 of its former CPU on 399 nodes, and 0.70 to 0.81 on six. Every target for a query's cost that was measured is missed.**
This is the gain of all the changes between the two commits. [direct-calls.md](../direct-calls.md) has the gain of some by themselves.
No query failed, and all 28,344 checked answers were right, 14,193 of them c07b5d4a's.

## Method

A virtual machine with 32 cores of AMD EPYC and 128 GiB ran nothing else, though its host had other tenants. The builds ran in turn, bca937f first, once for each of the mix seeds 211, 212 and 213.
The script and the client were always those of c07b5d4a. The clusters had their default settings, and no bands were set up. Neither build had link-time optimisation.

```sh
CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --bin hexad
scripts/query-cost wide BINARY --mix-seed SEED --warm-up 24 --seconds 10 --idle-seconds 3 --settle 2
scripts/query-cost six BINARY --mix-seed SEED --store-cores 0-15 --client-cores 16-31 --warm-up 2 --seconds 8 --idle-seconds 1 --settle 8
taskset -c 16-31 hexad bench --endpoint URLS --triples 100M --clients 24 --warm-up 2 --duration 8 --check 20
```

The last line is the main job. A wrapper given as `--client` ran it on the same six nodes, after their last mix.

Seeds differ in cost, so each ratio is c07b5d4a over bca937f for one seed. Cells list the runs in the order of the seeds, with the median in bold. The main mix does not depend on the seed.

## Production's width

399 nodes of 256 MiB, 20 million triples, 300 clients, the varied mix at 250/s.

| figure | bca937f | c07b5d4a | median ratio | worst ratio |
| --- | --- | --- | --- | --- |
| CPU for a query, ms | 59.8, 44.2, **44.3** | 40.8, 29.6, **33.7** | 0.68 | 0.76 |
| messages for a query | 354, **254**, 221 | 291, **233**, 207 | 0.92 | 0.94 |
| busiest node's CPU over the mean, idle CPU included | 3.54, **4.30**, 4.57 | 4.58, **5.04**, 5.18 | 1.17 | 1.29 |
| p50, ms | 8.26, 6.19, **7.58** | **5.79**, 4.19, 5.90 | 0.70 | 0.78 |
| p99, ms | 69.9, 42.6, **43.8** | 52.6, 33.6, **38.5** | 0.79 | 0.88 |

The balance is worse in every pair, because the busiest node gained less than the rest: it went from 0.13 to 0.14 of a core, to 0.11 to 0.13.

## Six nodes

16 cores, 100 million triples, 24 clients. Only the main job has writes.

| mix | figure | bca937f | c07b5d4a | median ratio | worst ratio |
| --- | --- | --- | --- | --- | --- |
| varied, 2,000/s | CPU for a query, ms | 3.90, 2.99, **3.46** | **2.93**, 2.29, 3.04 | 0.77 | 0.88 |
| | messages | 17.4, **14.4**, 14.3 | 15.4, 12.7, **12.7** | 0.88 | 0.89 |
| | p99, ms | 25.5, 16.1, **17.8** | 21.7, 14.4, **18.2** | 0.90 | 1.02 |
| short, 4,000/s | CPU for a query, ms | **1.70**, 1.52, 1.71 | **1.19**, 1.05, 1.29 | 0.70 | 0.75 |
| | messages | 11.9, 10.8, **11.1** | 9.7, 8.8, **9.2** | 0.81 | 0.82 |
| | p99, ms | 5.94, 4.47, **5.14** | **4.93**, 3.91, 5.04 | 0.87 | 0.98 |
| main, 500/s | CPU for a query, ms | 7.02, 6.67, **6.97** | **5.49**, 5.41, 6.70 | 0.81 | 0.96 |
| | messages | 16.5, 16.7, **16.6** | 15.1, **15.2**, 15.3 | 0.91 | 0.92 |
| | p99, ms | 42.7, 34.6, **35.6** | **32.2**, 31.3, 38.5 | 0.91 | 1.08 |
| main job, 200/s | triples written a second | 49,834, **49,751**, 49,738 | 49,951, **49,760**, 49,738 | 1.00 | 1.00 |
| | busy cores | **2.9**, 2.8, 3.0 | 2.6, **3.0**, 3.0 | 1.0 | 1.1 |
| | p99 of queries, ms | **28.9**, 27.0, 30.7 | 28.8, 35.1, **34.9** | 1.14 | 1.30 |
| | p99 of writes, ms | **23.1**, 22.3, 24.7 | 21.1, 26.1, **24.3** | 0.98 | 1.17 |
| | answers checked, all right | 415, 416, 420 | 431, 430, 432 | | |

**The rises in p99 that earlier single runs showed did not come back.** They were 1.40 times for short queries and 1.26 for the main mix, with 17bea57d on 20 million triples.
Here the p99 of short queries is lower in all three pairs, and that of the main mix in two.

**With writes, the p99 of queries is higher in two pairs of three, and no CPU is saved.** A run has only about 1,600 queries, so its p99 rests on 16 of them. It takes runs of five minutes to tell whether that is real.

**The host was not equally quiet.** Over a whole turn of about 147 s, the cores waited for the host for 12.5, 7.7 and 28.4 s in all under bca937f, and for 1.1, 1.5 and 27.1 s under c07b5d4a.
So the first two pairs may flatter c07b5d4a. The third, in which both waited alike, has the worst ratio of CPU for a query in every mix.

## Targets

| figure | target | measured (worst) | verdict |
| --- | --- | --- | --- |
| 399 nodes, without bands: CPU for a query | 0.5 | 0.68 (0.76) | missed |
| with bands: CPU for a query | 0.25 | | not measured |
| with bands: messages | a third | 0.92 (0.94) without bands | not measured |
| with bands: busiest node over the mean | 1.5 | 5.04 (5.18) without bands | not measured |
| with bands: round trips in sequence | 4, and 3 for a look-up | | not measured |
| six nodes: CPU for a short query | a third | 0.70 (0.75) | missed |
| six nodes: CPU for a query of the varied mix | 0.4 | 0.77 (0.88) | missed |
| a short query's allocations and system calls | 150 and 15 | | not measured |
| top rate with writes: varied mix, short queries | 2.5 and 3 times | | not measured |
| one at a time, against Virtuoso | a quarter | | not measured |
| 16 shards in one process, against one | 1.2 times | | not measured |
| the first build, on 32 cores | 3 minutes | 100 s, once | met |

The build is the one above, from an empty `target/`. It has the settings of the profile `quick`, and stands for the README's first command.
The crates had been downloaded, which took 7 s more. bca937f took 120 s.
