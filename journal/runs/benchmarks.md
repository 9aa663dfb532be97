# Benchmarks

hexad at **2957368** against **04a5ad8**; then **d5fc52e** against its **baseline, 7d9844f**; then the earlier **4f85901** against the baseline, Virtuoso 7.2.5 and QLever e9689f46a.
Every run is listed, the worse ones too. Larger clusters are in [scale.md](scale.md).

The graph is `hexad generate --triples 100M` (100,005,830 triples). The traffic is `hexad bench`: eleven classes of query with
Poisson arrivals, each wait counted from the scheduled time, and a failed query counted as infinitely slow. The **main job** is
200 queries/s while 50,000 triples/s are written. hexad runs as 6 nodes on one machine, with three copies and fsync on. The peers
keep one copy, with result caches off. None of hexad's answers that the oracle checked was wrong.

## 2957368 against 04a5ad8

Three rounds in turn on an otherwise idle virtual machine: six nodes on 16 cores, 100 million triples, the writes on, and a new mix seed for each round (1001 to 1003).

```sh
MIX_SEED=1001 TRAFFIC_SEED=10010 FIGURES="search varied_search short_search" STEP_SECONDS=4 FIRST_RATE=2400 scripts/measure hexad BINARY
```

| queries/s with no failure, and every class within its limit | 2957368 | 04a5ad8 | ratio in each round | our aim |
| --- | --- | --- | --- | --- |
| the main mix | 2,700, 2,850, 2,550 | 1,950, 2,700, 2,400 | 1.38, 1.06, 1.06 | 2 |
| the varied mix | 7,973, 11,213, 8,142 | 5,100, 7,752, 4,825 | 1.56, 1.45, 1.69 | 3 |
| its short queries alone | 25,723, 34,246, 29,721 | 16,907, 21,733, 23,382 | 1.52, 1.58, 1.27 | 4 |

**Each rate was held for only 4 s,** so these are not top rates, which must last a minute. The host kept 04a5ad8 waiting for its cores in the first round, so that round flatters the new code.
By the looser rule of a p99 under 1 s, the main mix reached 2,700, 2,850 and 2,550 against 2,250, 3,000 and 2,400. None of the answers that were checked was wrong.
Loads took 15.3 to 15.7 s against 15.8 to 31.5 s, and a triple takes 21.9 to 22.7 bytes against 22.4 to 22.7. The limits of admission [have changed since](../bursts-and-faults.md): a burst is now refused sooner, which lowered the main mix by 0, 6 and 16% on three smaller machines. On that mix the present code is therefore probably level with 04a5ad8.

## d5fc52e against the baseline

Three rounds in turn, on 16 cores and 24 GiB of an otherwise idle virtual machine, with the client on its other 16 cores and a new seed
for each round ([every line](results/sixteen-cores-d5fc52e.txt)).

| | d5fc52e | baseline | ratio of the medians |
| --- | --- | --- | --- |
| queries/s at p99 under 1 s, with the writes | 2,625, 2,500, 2,500 | 875, 831, 700 | 3.0 |
| queries that failed at that rate | **89**, 0, 0 | 0, 0, 0 | |
| classes over their limit at that rate | **10, 2, 2** | 0, 0, 0 | |
| writes' p99 at that rate, ms | **146, 128, 117** | 65.6, 49.3, 63.7 | |
| queries/s with no failure, and every class within its limit | 2,250, 2,250, 2,000 | 875, 831, 700 | 2.7 |
| one at a time, geometric mean, ms | 3.61, 3.53, 3.56 | 4.58, 5.03, 5.55 | 0.71 |
| p99 of **2 minutes** of the main job, ms; nothing failed | 34.1, 36.2, 38.4 | 94.4, 90.4, 96.6 | 0.38 |
| its writes' p99, ms | 19.6, 20.0, 21.8 | 28.7, 26.1, 28.5 | 0.70 |
| cores that it keeps busy | 2.6, 2.7, 2.8 | 5.2, 4.9, 5.2 | 0.52 |
| bulk load, s | 17.7, 16.2, 17.0 | 19.3, 14.8, 16.2 | no gain |
| bytes a triple, one copy | 23.1, 23.4, 23.7 | 24.3, 23.9, 23.4 | no gain |
| wrong answers, of those checked | 0 of 10,750 | 0 of 7,848 | |

- **The main job ran for 2 minutes, not the 5 of the target**, and each step of a search for 7 s. No rate is shown to last.
- **The peers were not run again, nor was 4f85901.** The baseline did better here than beside 4f85901 (831 queries/s against 750, and 5.03 ms
  against 5.41), so part of the step from 4f85901's figures to these is the machine's.
- Not measured for d5fc52e: the p99 without writes, the highest write rate, the export, the long runs and other graphs.
- The commonest error among the 89 was a refusal with a 429; the summary keeps no other. At 2,750 queries/s over 1% failed in every round.

```sh
cargo build --release -p hexad && scripts/measure input   # at d5fc52e, which is the client for both
export TRAFFIC_SEED=31100 FIGURES='serial search main_job' MAIN_SECONDS=120   # then 31200 and 31300
FIRST_RATE=700 scripts/measure hexad BASELINE
FIRST_RATE=2000 scripts/measure hexad target/release/hexad
```

**db11d38**, two fixes later, had three shorter rounds in turn with the baseline, on a fresh machine of the same kind. The commands were those above,
at db11d38, with `FIGURES='serial main_job' MAIN_SECONDS=60` and `TRAFFIC_SEED` 47100, 47200 and 47300. **Its highest rate was not searched for.**
Its waits are a little longer than d5fc52e's above (3.68 ms against 3.56, and a p99 of 37.5 against 36.2); those two were not run in turn.

| | db11d38 | baseline | ratio of the medians |
| --- | --- | --- | --- |
| one at a time, geometric mean, ms | 3.68, 3.68, 3.59 | 5.12, 5.52, 5.04 | 0.72 |
| p99 of **1 minute** of the main job, ms; nothing failed | 39.4, 37.4, 37.5 | 92.6, 93.2, 89.5 | 0.40 |
| its writes' p99, ms | 21.4, 21.2, 21.8 | 28.7, 28.0, 26.5 | 0.76 |
| cores that it keeps busy | 2.7, 2.6, 2.6 | 5.1, 5.1, 4.8 | 0.51 |
| bulk load, s | 17.7, 17.9, 18.2 | 20.7, 17.6, 18.0 | no gain |
| bytes a triple, one copy | 23.1, 23.5, 22.4 | 25.2, 24.4, 23.5 | 0.95; the ranges touch |
| wrong answers, of those checked | 0 of 1,987 | 0 of 1,994 | |

## Targets

From here on, hexad is 4f85901 unless marked. Medians of three runs, on 16 cores and 24 GiB unless marked. QLever's machine was busy. Read
[what these runs do not show](#what-these-runs-do-not-show) before quoting them.

| figure | target | hexad | baseline | Virtuoso | QLever | |
| --- | --- | --- | --- | --- | --- | --- |
| queries/s at p99 under 1 s; only hexad has the writes | 3 times the better peer | 1,875 | 750 | 136; 338 without "all paths" | 5 at best; 8 without | **met** |
| the same with no failure, and every class within its limit | | 1,875 | 750 | 112; 338 without | 5 at best | |
| one at a time, geometric mean | half the better peer's; no class over twice its time | 3.85 ms | 5.41 ms | 9.65 ms | 57.6 ms | **met**, and faster in every class; [not in all on other graphs](#other-graphs-and-queries) |
| p99 of 5 minutes of the main job | 250 ms, and 1.5 times that without writes | 52 ms; 44 without | 100 ms; 90 without | 3.6 s without | fails without | **met**; the ratios were 1.18, **1.79** and 1.31 |
| p99 after 30 minutes of writes, 6 cores | 1.25 times the first 5 minutes | 1.6 times: 101 ms against 64 (4f85901); [2.0 and 8.6 in other runs](#long-runs-of-the-main-job) | overloaded from minute 15 | not run | not run | **missed** |
| write acknowledgement, p99 | 100 ms | 26 ms | 29 ms | no figure | no figure | **met** |
| highest write rate for 2 minutes, triples/s | 500,000, sustained | 571,000; 575,000 for 5 minutes (f659a0a, once) | 501,000 | 64,000 (6 cores, 10 s, once) | no figure | **met**; one run gave 499,800 |
| bulk load | twice the faster peer's rate | 18 s | 20 s | 149 s (once) | 181 s | **met** |
| bytes a triple, one copy | 1.25 times QLever's | 23.0 | 23.5 | 22.8 in use; 47.2 in its file | 22.3 | **met** |
| 9.5 million rows as TSV | as fast as the faster peer | 4.7 s | 7.6 s | stops at 1,048,576 rows | 8.3 s | **met**; 6.3 s against 9.4 in turn |

![The searches, the main job and the highest write rate](results/sixteen-cores.svg)

## On 16 cores

Virtual machines with 32 AMD EPYC cores: 16 for the store, and the others for the client. There were three sittings, each of three rounds in turn:

| in turn | machine | every line |
| --- | --- | --- |
| the baseline and 4f85901 | otherwise idle, but its host took time from 4f85901's second run | [sixteen-cores.txt](results/sixteen-cores.txt) |
| the baseline's main job and write rate, and Virtuoso | otherwise idle | [virtuoso-and-long-baseline.txt](results/virtuoso-and-long-baseline.txt) |
| QLever and f6f012b | **12 other cores were busy** with builds, and the client had 4 | [qlever.txt](results/qlever.txt) |

| | hexad 4f85901 | baseline | Virtuoso | QLever | f6f012b, beside QLever |
| --- | --- | --- | --- | --- | --- |
| queries/s at p99 under 1 s | 1,969, 1,500, 1,875 | 750, 900, 562 | 136, 141, 98 | 5, none, none | 1,781, 1,594, 1,781 |
| queries that failed at that rate | 5, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, -, - | 0, 16, 0 |
| queries/s within all limits | 1,875, 1,500, 1,875 | 750, 900, 562 | 112, 112, under 75 | 5, none, none | under 1,500 in all |
| queries/s without "all paths" | | | 281, 375, 338 | 5, 20, 8 | |
| one at a time, ms | 3.85, 4.44, 3.43 | 5.71, 5.41, 5.18 | 13.7, 9.28, 9.65 | 61.2, 57.6, 56.7 | 6.96, 5.46, 5.77 |
| p99 at 200 queries/s, no writes, ms | 44.2, 43.8, 34.6 | 89.8, 83.8, 93.2 | 945, 3,559, 3,989 | infinite (once) | 43.9, 48.4, 34.1 |
| p99 of the main job, ms | 52.3, 78.3, 45.3 | 127, 92.6, 99.6 | | | 55.2, 49.3, 34.8 (20 s) |
| its writes' p99, ms | 25.9, 45.1, 23.4 | 36.4, 28.1, 28.7 | | | 27.4, 25.1, 22.6 |
| cores that it keeps busy | 3.5, 4.1, 3.0 | 6.1, 5.0, 5.4 | | | 4.2, 3.8, 3.5 |
| highest write rate, thousand triples/s | 595, 500, 571 | 420, 501, 502 | | | 618, 581, 540 (10 s) |
| bulk load, s | 18.1, 16.7, 20.1 | 19.9, 17.2, 21.6 | 149 | 269, 181, 173 | 27.5, 24.0, 21.6 |
| export, s | 4.9, 4.7, 4.2 | 7.6, 6.2, 10.6 | 10.1, 17.7, 14.5 for a ninth | 9.6, 6.7, 8.3 | 9.2, 9.2, 8.3 |

- **The queries that fail at the highest rate are refused** with a 429: the cores are full, and they would wait too long.
- **The write rate falls as it goes on**, from about 690,000 triples/s in the first 12 s to 510,000 in the last. With 256 clients for
  5 minutes it stayed near 560,000 after the first 30 s, but a write's p99 was 1.3 s ([rehearsal.txt](results/rehearsal.txt)).
- **The highest rate differs between sittings.** e083c03 reached 2,062 to 2,250 in [an earlier one](results/sixteen-cores-e083c03.txt). In turn with fe843e6
  it took as much processor time, and reached 1,800 to 2,025 against 1,800 to 1,912. [The journal](../waiting-for-memory.md#on-16-cores) has those runs,
  and those of 5fcfb1d, which reached 2,175 to 2,400 against fe843e6's 2,025 to 2,100.
- The size is taken 10 s after the load. f6f012b, measured a minute later, had 22.4 bytes a triple.
- **Export, in turn** on QLever's machine, after one run each to warm up: 4f85901 took 6.3, 6.5 and 5.7 s, and QLever 9.4, 8.7 and 9.5. No cores
  were kept free for this, and their loads took 22 and 339 s.

One query at a time, by class (geometric mean of 20, in ms). Virtuoso has 8 threads a query here, which suited it best:

| | hexad 4f85901 | baseline | Virtuoso | QLever |
| --- | --- | --- | --- | --- |
| compound star | 2.04, 2.33, 1.76 | 2.72, 2.46, 2.12 | 3.59, 2.76, 2.71 | 18.9, 15.6, 16.0 |
| lookup | 1.57, 1.85, 1.55 | 1.75, 1.77, 1.59 | 4.46, 2.48, 2.83 | 8.91, 8.63, 8.28 |
| papers on a compound | 2.12, 2.56, 1.99 | 2.24, 2.28, 2.22 | 6.45, 4.99, 4.06 | 31.4, 36.5, 36.5 |
| gene to trials | 12.8, 17.1, 11.2 | 56.0, 58.7, 58.9 | 124, 80.0, 82.4 | 823, 818, 795 |
| gene to disease | 7.94, 8.01, 6.17 | 8.52, 7.28, 7.51 | 79.9, 47.5, 50.9 | 324, 334, 280 |
| evidence count | 17.5, 17.8, 16.7 | 26.2, 22.6, 28.4 | 62.7, 44.0, 51.9 | 491, 496, 472 |
| all paths | 51.6, 69.3, 55.1 | 76.6, 87.6, 88.5 | 907, 861, 912 | 786, 710, 765 |
| pipeline batch | 7.34, 7.99, 6.46 | 10.1, 7.43, 8.22 | 68.4, 44.9, 53.2 | 113, 111, 107 |
| triangles | 1.88, 2.17, 1.79 | 1.99, 2.25, 2.32 | 3.40, 2.06, 2.44 | 14.8, 12.6, 13.0 |
| disease subtree | 2.68, 2.84, 2.46 | 3.15, 2.98, 2.72 | 4.29, 2.52, 2.90 | 36.8, 33.7, 34.7 |
| hub star | 5.11, 6.05, 4.70 | 6.19, 7.94, 6.75 | 21.5, 14.1, 15.6 | 115, 99.6, 112 |

```sh
cargo build --release -p hexad && apt-get install virtuoso-opensource-7-bin libjemalloc2
scripts/measure input
export TRAFFIC_SEED=23100   # each file of results names its seeds
FIRST_RATE=1500 scripts/measure hexad target/release/hexad
FIRST_RATE=600 FIGURES='serial export_rows quiet search' scripts/measure hexad BASELINE   # and FIGURES='main_job peak_writes'

export FIGURES='serial export_rows search search_without_all_paths quiet' QUIET_SECONDS=20
scripts/peer virtuoso load virtuoso input && FIRST_RATE=300 scripts/measure virtuoso virtuoso
THREADS_PER_QUERY=8 FIGURES=serial scripts/measure virtuoso virtuoso
scripts/peer qlever load qlever input && FIRST_RATE=20 scripts/measure qlever qlever   # we used the scripts of f6f012b

cd journal/runs/results && ../../../scripts/plot sixteen-cores.svg sixteen-cores.txt virtuoso-and-long-baseline.txt qlever.txt
```

## The varied mix

The main mix has eleven fixed queries, and an engine can be tuned to them. `hexad bench --mix varied --mix-seed S` sends 100 templates that the
seed draws from a grammar over the same graph, with the same writes. Seeds below 100 are for tuning, and results are reported on three others.
Seeds differ widely in cost, so compare stores only on the same seed.

| class | share | templates | limit | what it asks |
| --- | --- | --- | --- | --- |
| `short` | 60% | 45 | 100 ms | a page for one entity; a look-up by accession, label or synonym; a star with several `OPTIONAL`s and language filters; `ASK` |
| `medium` | 33% | 35 | 1 s | a walk of two or three hops, estimated to follow at most 8,000 edges |
| `long` | 7% | 20 | 1 s | a walk of four or five hops, estimated to follow 1,000 to 120,000 edges |

A walk starts from an entity of any kind, or from a short `VALUES` list, and follows links in either direction. On the way it may have
`UNION`, sequence paths, paths up or down the disease hierarchy, range and text filters, `EXISTS`, `NOT EXISTS` and `MINUS`. It returns its rows, the top
few, a count, or groups. Its patterns are written forwards, backwards or shuffled. Within a class the templates' shares are Zipf, and
entities are drawn as in the main mix. The queries are standard SPARQL 1.1, and every `LIMIT` has a total order, so each has one right answer.

The oracle checks every answer up to 10 million triples, and above that 30 of each template, or all of a template that ran less often.
The limits apply to classes. The JSON report also has each template's figures, under `templates`, and the geometric mean weights templates by their shares.

```sh
hexad bench --triples 100M --mix varied --mix-seed 7 --print-queries              # one query of each template
hexad bench --triples 100M --mix varied --mix-seed 7 --mode serial --rounds 20    # one at a time
hexad bench --triples 100M --mix varied --mix-seed 7 --mode search --within-limits --cores 16 --only short   # or medium, or long-3
MIX_SEED=7 FIGURES='varied_serial varied_search short_search' scripts/measure hexad target/release/hexad
```

Virtuoso 7.2.5 runs the mix, but answers some templates with `rdfs:subClassOf+` or `*` wrongly; most often it counts an ancestor once for each route
to it. Its runs are then marked void, although their times are still reported, and each template's `wrong` says which templates were affected.

Given `--cores`, a search of this mix goes from a rate that passed straight to the rate that would fill those cores, rather than doubling.
The client takes about 50 µs of CPU time for a short query, so give it three or four idle cores for 30,000 a second, and watch the report's line for its lag.

**Writes that keep the graph's size.** The usual writes add about 80 million triples in 30 minutes, which makes later answers larger. With `--writes steady`,
in either mix, each new paper, compound or trial replaces an old one, so half of the triples written are deletes and the graph grows by less than 1%.
The figure `steady_writes` of `scripts/measure` runs the main job that way for 30 minutes.

## Long runs of the main job

One run each, on VMs of 8 cores (6 for all nodes together), after 30 s of warm-up. The runs on 12 nodes shared a VM,
one after the other; the others had a VM each. The last row is the exception: three VMs of 5 cores, one for each zone, with nodes of
4 GiB and the client on a fourth.

| nodes | minutes | commit | p50 ms | p99 ms | errors | writes' p99 ms | busy cores | wrong / checked | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 5 | baseline | 15.3 | 279 | 0 | 113 | 4.9 | 0 / 548 | [plot](results/twelve-nodes-baseline.svg), [JSON](results/twelve-nodes-baseline.json) |
| 12 | 5 | d49fba2 | 6.0 | 75 | 0 | 38 | 3.5 | 0 / 530 | [plot](results/twelve-nodes.svg), [JSON](results/twelve-nodes.json) |
| 6 | 30 | baseline | 116 | infinite | 58,555 | 258,000 | 5.0 | 0 / 470 | [plot](results/thirty-minutes-baseline.svg), [JSON](results/thirty-minutes-baseline.json) |
| 6 | 30 | d49fba2 | 6.7 | 107 | 0 | 45 | 3.7 | 0 / 557 | [plot](results/thirty-minutes-d49fba2.svg), [JSON](results/thirty-minutes-d49fba2.json) |
| 6 | 30 | 8d30a6d with b02e5c6 to 7d40e4a | 26.5 | 987 | 0 | 2,103 | 4.9 | 0 / 449 | [plot](results/thirty-minutes-slow.svg), [JSON](results/thirty-minutes-slow.json) |
| 6 | 30 | 4f85901 | 8.0 | 133 | 0 | 60 | 4.1 | 0 / 430 | [plot](results/thirty-minutes.svg), [JSON](results/thirty-minutes.json) |
| 6 | 30 | 4f85901, 15 cores | 13.1 | 141 | 0 | 48 | 4.6 | 0 / 450 | [plot](results/thirty-minutes-three-machines.svg), [JSON](results/thirty-minutes-three-machines.json) |

The runs of d49fba2 and 4f85901 kept every class within its limit. On 12 nodes the baseline missed the 100 ms of stars and lookups.
In its long run it refused queries from minute 17 on, and did not recover.

![Thirty minutes of the main job](results/thirty-minutes.svg)

**The target for the last five minutes is missed in every run.** Each figure is the median of five minutes' p99s, in ms:

| | first five | last five | ratio | worst minute | |
| --- | --- | --- | --- | --- | --- |
| d49fba2 | 48 | 107 | 2.25 | 214 | |
| 8d30a6d with b02e5c6 to 7d40e4a | 122 | 1,048 | 8.6 | 2,875 | A slow VM, which lost 0.4 cores to its host. By the end all 6 cores were busy. |
| 4f85901 | 64 | 101 | **1.6** | 386 | The VM was at its fastest at the end, which flatters the ratio. |
| 4f85901, 15 cores | 88 | 179 | 2.0 | 238 | "All paths" sends 20 MB through a tunnel. Measured from outside, the machines were half busy. |

VMs differ and drift by more than these versions differ, so the runs do not show that 4f85901 ages better than d49fba2.

**The graph's growth alone is past the target.** A run writes 90 million triples to a graph of 100 million, and the files grow from
6.7 to 17 GB. The first 200 genes had 21,164,972 paths before the 6-core run of 4f85901, and 34,578,461 after it: **1.63 times** as many.
The slowest 1% of the mix are the queries that walk or return those paths. `perf record` watched 20 s of that run twice, and the same
queries ran one at a time before and after it ([the journal](../ageing.md) has what was tried):

| | start | end |
| --- | --- | --- |
| busy cores, in minutes 3 and 30 | 3.5 | 4.0 |
| of which the store's scans | 0.86 | 1.33 |
| the kernel | 0.73 | 0.65 |
| flushes and merges | 0.25 | 0.33 |
| operators | 0.22 | 0.26 |
| the dictionary | 0.11 | 0.15 |
| "all paths" alone, ms | 45.8 | 63.2 |
| "gene to trials" alone, ms | 15.5 | 20.8 |
| compound star alone, whose answer does not grow, ms | 2.96 | 2.13 |

```sh
taskset -c 0-5 hexad cluster up --dir cluster --nodes 6 --memory 3GiB   # or --nodes 12 --memory 1536MiB
taskset -c 0-5 hexad load input/*.nt.gz
taskset -c 6-7 hexad bench --triples 100M --cores 6 --endpoint "$(seq -s, -f http://127.0.0.%g:7878 6)" \
  --duration 1800 --traffic-seed 7001   # 7101 to 7103 in the last three rows; or 12 endpoints, --duration 300 --traffic-seed 7002
taskset -c 6-7 hexad bench --triples 100M --endpoint … --mode serial --rounds 40 --traffic-seed 9   # before and after, all with one --record
```

## Other graphs and queries

The graph of the Berlin SPARQL Benchmark (19.8 million triples), with its 12 "explore" and 8 "business intelligence" templates, and the
queries that [Sparqloscope](https://github.com/ad-freiburg/sparqloscope) generates for it, which try one feature of SPARQL each.
They run one at a time on 6 cores. Each figure is a geometric mean of medians, in ms, over the queries that all stores answered.
One more, which asks for 10 million rows, was too much for our client, and Sparqloscope could not generate three.

**The first run, of f6f012b, is the only one on unseen queries** ([every query](results/bsbm-first.txt)):

| | hexad | Virtuoso | QLever | hexad is the fastest in | over twice the better peer in |
| --- | --- | --- | --- | --- | --- |
| BSBM | 10.0 | 13.9 | 57.8 | 15 of 20 | 3 |
| Sparqloscope | 63.3 | 61.3 | 45.8 | 29 of 101 | **47**, two of them over the limit of 10 s |

We then fixed six general causes ([the journal](../unseen-queries.md)). This run, on a shared machine and with new constants for BSBM,
leaves out BI 4, which had taken every store over 10 s with them on the slow VM named below, and the answer of a million rows ([every query](results/bsbm-after.txt)):

| | 4f85901 | f6f012b | 4f85901 with `--shards 6` | Virtuoso | QLever | 4f85901 is the fastest in | over twice the better peer in |
| --- | --- | --- | --- | --- | --- | --- | --- |
| BSBM | 10.7 | 12.6 | 9.1 | 13.7 | 67.2 | 13 of 19 | 1, which Virtuoso answers wrongly |
| Sparqloscope | 22.6 | 50.8 | 13.5 | 44.3 | 37.5 | 50 of 100 | **21** |

So **on these queries the target for one at a time is missed**: hexad leads, but by less than twice, and QLever counts a graph's subjects
300 times faster. (Counts and BI 5 [have become cheaper since](../unseen-queries.md#keys-with-few-values-and-counts), but were not timed against the peers again.) Each table is one run. A third, on [a VM that was short of CPU time](results/bsbm-noisy.txt), had Virtuoso ahead on BSBM.

**Every answer was compared, and we found none of hexad's wrong.** Where the stores differ:

- SPARQL leaves the answer open: `LIMIT` without a total order, `SAMPLE`, and what `DESCRIBE` includes.
- One peer stands alone. Virtuoso gives no rows for BI 5, and other strings for `MIN` and `MAX`. QLever finds matches for a `REGEX` prefix that hexad and Virtuoso do not.
- Both peers add booleans in `SUM(?o > 0)`. The standard makes that an error, and hexad leaves the sum unbound.

```sh
java -cp 'lib/*' benchmark.generator.Generator -fc -pc 56000 -s nt   # BSBM's tools; the queries are what its TestDriver sends, -seed 808080 or 4242
python3 generate-benchmark.py --sparql-endpoint "$QLEVER" --kg-name bsbm --output-format tsv --argmax-timeout 3   # Sparqloscope
STORE_CORES=0-5 MEMORY_GIB=8 THREADS_PER_QUERY=6 PORT=7200 scripts/peer virtuoso start virtuoso
taskset -c 6-7 scripts/time-queries queries.tsv hexad="$HEXAD" virtuoso="$VIRTUOSO" qlever="$QLEVER"
```

On **WatDiv** (21.8 million triples, 24 templates), d49fba2 took 1.39 ms, the baseline 1.89, Virtuoso 3.34 and QLever 30.4, and all gave the
same numbers of rows ([every run](results/watdiv.md)). One of our estimates had been corrected on that graph, and Virtuoso had its old settings.

## On 1,000 nodes and 2 billion triples

One run each, on 40 virtual machines of 4 cores. [scale.md](scale.md) has the machines, commands, plots, raw results and the other runs.

| figure | target | measured | |
| --- | --- | --- | --- |
| load, three copies (4f85901) | 30 min | 207 s | **met** |
| p99 of 10 minutes of the main job | 1 s | 310 ms, every class within its limit | **met** |
| a star of 604 million bindings, aggregated | 60 s | 1.4 s | **met** |
| queries/s at p99 under 1 s | 400 | 375; 500 with 36dfa34 on other machines | **missed** |
| four times the machines and data | 2.8 times the rate | 2.1 times | **missed** |
| p99 after a power loss, a freeze, and the leader's being cut off (617960e) | 2 s, no errors | 426, 607 and 865 ms, no errors | **met** |
| a zone cut off | exact and available | p99 716 ms | **met** |
| full redundancy after a machine is destroyed | 10 min | 161 s | **met** |

## What these runs do not show

- **The four stores were not in one sitting.** The baseline ties the first two together, and f6f012b shows what the busy machine cost: about
  half as much again, one at a time. On [quiet VMs of 6 cores](results/six-cores.txt), QLever took 35 ms one at a time, served 12 queries/s at best,
  loaded in 192 s and exported in 6.1 s. Those figures would change no verdict.
- **Each step of a search lasts 7 s**, so no highest rate is shown to last. The runs without writes took 60 s for hexad and 20 s for the peers.
- **The peers' highest rates are rough.** At a low rate a step has so few queries that one slow one fails it; "none" means that even
  1 query/s failed. Both need about a second for "all paths", which is 1% of the mix. Hence the searches without that class.
- **The peers may have better settings than ours**, which are in [scripts/peer](../../scripts/peer). [One mistake of ours](../tuning-the-peers.md) had cost
  Virtuoso over half of its rate, and is still in the two older files of results. It is Debian's old version. QLever was built from source, with small patches for our
  versions of its libraries.
- **The peers' writes are all but unmeasured.** Even without them, only one of their runs at 200 queries/s kept its p99 under 1 s.
- **Virtuoso gave 4 wrong answers** in these runs, and we kept its figures. Earlier ones were all in "disease subtree", where `rdfs:subClassOf*`
  gives it a disease with two parents twice. None of QLever's checked answers was wrong.
- **All nodes shared one machine and one virtual disk**, with loopback between them. A real network and a slower fsync add to every wait.
- Memory is what each store was configured to use; the page cache was not limited. Virtuoso keeps two full and three partial
  indexes, where the others keep six. The export is every `mentions` triple: 9,483,998 rows.

## What the fixes for correctness cost

d338042, which has all but the last few fixes of [the journal's list](../README.md#bugs), against 3cbfda1. They ran in turn, three times each, on an idle machine: 10 million triples, six nodes on 16 cores,
and builds without whole-program optimisation. By the medians, it serves 4% fewer queries, a write waits a tenth longer, and a bulk load is as fast. The runs are short, and such differences are within their spread.
A disk with slower syncs would show more of [the log's two further syncs](../bugs/l1-refused-write-returns.md), and the writes here have no idempotency key.

```sh
export CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 && cargo build --release --bin hexad
export TRIPLES=10M TRAFFIC_SEED=7100 FIGURES='main_job search' MAIN_SECONDS=10 STEP_SECONDS=3 FIRST_RATE=3000 GIVE_UP_SECONDS=50
scripts/measure input && scripts/measure hexad target/release/hexad
```

| | 3cbfda1 | d338042 |
| --- | --- | --- |
| queries/s of the main mix, within all limits | 2,250, 2,531, 2,344 | 2,250, 2,250, 2,250 |
| the wait for a write, 99th percentile, at 200 queries and 50,000 written triples a second | 25.7, 22.8, 22.5 ms | 27.6, 24.6, 25.3 ms |
| the same at the highest rate of queries that the search reached | 63.9, 61.1, 65.5 ms | 91.5, 88.4, 81.0 ms |
| bulk load | 2.9, 2.8, 2.7 s | 2.9, 2.6, 2.8 s |

Near the highest rate the difference is clear: a write waits 1.4 times as long. Two earlier comparisons gave these medians, each beside 3cbfda1's of the same day:

| | queries/s | the wait for a write | bulk load |
| --- | --- | --- | --- |
| 1b3696b | 2,344 against 1,969 | 30.7 against 24.6 ms | 3.1 against 3.1 s |
| 65e7d49 | 2,250 against 2,625 | 27.8 against 23.4 ms | 2.6 against 2.6 s |

The same comparison of bf353ae gave medians of 2,344 queries a second and 26.3 ms. That of e1060d0, which lacked the further syncs and all later fixes, showed no difference beyond the spread of its runs.
