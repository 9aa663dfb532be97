# Forty billion triples of the benchmark's own graph

## The question

The one earlier run at this size had another graph and other queries, no TLS, and no bands. Since then the query path, the loader's protocol and repair have been rewritten,
and each was measured on one machine. There, 399 nodes hold 20 million triples, all in memory, and share one disk and one loopback. So one machine cannot say:

1. **What limits a load of 399 parts of 100 million triples:** look-ups in dictionaries that outgrow the cache, the network, the disks, or the merges afterwards. It cannot even stage that many files (see [hundreds of loaders](../many-loaders.md)).
2. **Whether the main job holds** when a replica is as large as its machine's memory, the top compound has 23 million mentions, and every hop crosses a real network.
3. **Which machine fills first** as the rate rises, with bands, and with dead machines in every zone.
4. **How long repair and a cold start take** with 8 GB on each node.

Each of these depends on a machine's share of the data and on the number of machines together. So the smallest cluster that answers them is the full one: 399 machines of 2 cores and 8 GiB, and one client of 8 cores.
It is held for 50 minutes at most.

## Rehearsal

`scripts/machines/rehearse.sh` runs every phase of `scripts/many-machines` with processes. The machine was overloaded tenfold, so these are CPU times.

| | measured | at full size, by arithmetic |
| --- | --- | --- |
| the generator | 2 s for 10 million triples | 20 s on each machine |
| a loader, on a part of the large graph | 46 s and 1 GiB of temporary files for 20 million; 0.62 distinct terms a triple | 230 s and 5 GiB; 25 billion look-ups in all |
| one node taking 48 loads of 750,000 | 56 s until the last commit, and 30 s of merges after it | 700 s or more on each machine, mostly on one core |
| 60 loaders and 60 nodes on four cores | all committed, with an exact count; 21 times a replica was left out and fetched the files | |
| the oracle at 1 billion, 440 answers of the main mix | 13 s | 9 minutes for each run |
| the same, 4,000 of the varied mix | 875 s | 10 hours |

So I expect a load of 10 minutes, and merges for 5 more. The oracle could not run between the steps: the bench now [saves its samples](../benchmark-oracle.md#checking-later).

**Some templates of the varied mix grow with the graph.** Diseases are drawn by their trials, so at this size one draw in 17 is a disease with 5 million. From 20 to 200 million triples, the oracle's edges grew over threefold for one to three templates of each of the seeds 301 to 303.
I first guessed that every walk back from a disease would, but the grammar's budget excludes most of those.
