# Why one band fills first

**Problem.** On real machines the varied mix fails at 2,500 to 3,000 queries/s, on shards of proteins, while half of all cores are idle.

## What fills

5c7501b7 on 99 machines of 2 cores with 10 billion triples, in one step of the varied mix 8821 at 3,000/s, of which 4% failed:

| a node of | tasks/s | calls for text/s | busy cores, of 2 |
| --- | --- | --- | --- |
| papers and trials | 110 | 240 | 0.6 to 0.8 |
| compounds | 190 | 245 | |
| four of the five shards of proteins | 330 to 520 | 250 to 380 | 0.9 to 1.3 |
| the fifth: two sound machines | **650 and 670** | 460 and 490 | **1.45,** and 0.2 stolen |
| the fifth: one whose host took 0.5 cores, and which computed at a fraction of the others' pace | 180 | 125 | 1.3 |

95% of the longest waits were for the cores of those last three. So two things multiply.

1. **The whole band has twice the work of the others.** Locally its shards differ by under a tenth, for every seed, so it is no popular key. Heads of cells take a twentieth of its calls.
2. **One weak or dead replica gives the other two half as much again.** At the full size it was a replica that we had killed. Sixty nodes hold that band there, so with a hundredth of the machines dead it is as likely as not.

The choice of replica is not at fault. Sound replicas of a shard had the same calls within a few percent until they queued, and queries did leave the slow one. The two had about a tenth more calls than three replicas of a neighbouring shard together, which are probably hedges.

## Other layouts do not help

33 local nodes in one zone, 10 million triples, the varied mix at 250/s with seeds 1 to 5, and new clusters side by side on a busy machine. Figures are for one query, as means over the seeds, and voters are left out of the busiest node's CPU.
Trust the counts more than the times. The last two layouts were chosen by knowing which band is hot, so no general rule would do better, and they ran at another time.

| | tasks | on the busiest shard | messages | CPU, ms | on the busiest node, µs |
| --- | --- | --- | --- | --- | --- |
| bands end to end, by size | 7.8 | 0.554 | 39 | 4.7 | 228 |
| **the same, ending where shards end** | **7.4** | **0.497** | **37.5** | **4.6** | **222** |
| two layers: papers and trials over all shards, and the four small kinds over all shards too | 12.1 | 0.552 | 49 | 5.5 | 210 |
| proteins and papers share 17 shards | 11.2 | 0.487 | 45 | 5.2 | 207 |
| proteins on 8 shards in place of 5; genes and diseases hashed | 12.1 | 0.670 | 49 | 5.5 | 237 |

**Overlapping evens the nodes out by raising the idle ones.** We had hoped for more, since the busiest over the mean falls from 1.6 to 1.3. But a hop of many rows calls every shard of its band, however wide that is.
With 133 shards, four times as many, a shard of proteins still had 0.49 direct calls for each query of seed 2, against 0.61. Two layers also cost the main mix half as many tasks again, and 15% more CPU on its busiest node.
The tenth that they take off the busiest node's CPU is work on rows, and would be less where a message costs more than on loopback. So neither widths that follow traffic nor overlaps were built.

**Handing a busy node's clients to others** was tried at its best, by sending no query to the small bands' nodes among 133. That took 12 to 15% off them, before any cost of forwarding. It was not built.

**Literals only on the three large bands,** which have 79% of the shards, did a little: with four seeds, the busiest node had 9% less CPU, and a query 3% fewer messages in both mixes. A shard of proteins was a third smaller, and so would be copied sooner.
But the fullest disk went from 1.17 to 1.26 times the mean, and a load or a search of all text would have only those nodes. The large bands are the ones that do not fit in memory, which one machine cannot price. It was not built.

## Bands end where shards end

The busiest shard was nearly always the one with the last of the proteins and seven buckets of genes. A sliver of a band takes most of the calls that a whole shard of it does.
So `hexad cluster bands` now moves each border to the nearest end of a shard, unless a band would lose over 8% of its width. That keeps the fullest disk within the 1.3 times the mean that the manual allows for. Here it went from 1.19 to 1.17.

| new seeds 611, 612 and 613, as above | before | after |
| --- | --- | --- |
| tasks of a query | 8.26, 8.43, 8.96 | 7.69, 8.03, 8.58 |
| on the busiest shard | 0.693, 0.477, 0.481 | 0.645, 0.464, 0.431 |
| CPU of a query, ms | 4.8, 5.2, 5.9 | 4.6, 5.2, 5.5 |
| on the busiest node, µs | 222, 232, 261 | 217, 234, 246 |

It is a small gain, of about 5% of the tasks, and it costs nothing. The main mix has 2% fewer messages. A wider cluster has as many borders among more shards, so its total gains less.

## Extras come sooner

Only further replicas divide a shard's calls, and [extras](extra-replicas.md) are those. They were begun from waits of 500 ms a second, which a formula had put at two thirds of a node's capacity.
But the scheduler counts only the waits of jobs that it has been given, and most of a busy node's queue is in its sockets. On quiet cores a node at 55 to 60% reported 20 to 100 ms, and 500 only once it was full.
So a shard had to be overloaded for as long as two copies take, which is seven minutes at the full size.

The limit is now **100 ms, on average over the shard's nodes.** With the lower limit, one starved machine would otherwise begin three copies, although queries go round it. It now takes 300 ms to do that alone.

`scripts/busy-shards --kill --warm-up 15 --seconds 4 --rates 4500 5300 6200 7200 8400 9800`: 21 nodes with a quiet core each, of which the busiest is killed after the first rate. One build ran with both limits in turn, on the new seeds 611, 612 and 613.
No query failed, and none of the about 2,000 checked answers of each step was wrong.

| | 500 | 100 |
| --- | --- | --- |
| p99 at 5,300/s, ms | 25, 21, 40 | 12, 21, 16 |
| p99 at 6,200/s, ms | **219, 202, 366** | **32, 43, 19** |
| the top rate with a p99 under 250 ms | 6,200, 9,800, 5,300 | 9,800 in all, the highest that was tried |
| the rate at which the first extras were there | 6,200, 6,200, none | 6,200, 6,200, 4,500 |

Extras take the busiest node from 1.6 times the mean to under 1.1, and the top rate from about 6,000 to over 9,800, with a node dead. The limit only decides whether they come before the overload or in it.
**A copy takes under a second here.** With 10 GB they help a load that has lasted or grown over many minutes, and do nothing for a test of one minute. On a busy machine, three more pairs of runs gave 3,000, 2,500 and 3,600 against 4,300, 2,500 and 3,600, which says little.

On that busy machine, 33 nodes under a third of the main job and its writes, which is the share that each of 99 has, reported at most 20 ms, and began no extra.

A limit of about 40 would keep room for the loss of a replica on quiet cores. But on a machine that was three times oversubscribed, nodes at 27% reported 35 to 350 ms, and real machines lie in between. The waits have not been read on those.

## What stands in the way

- **5,000/s at the full size needs the hot band's extras to be there already.** Its sound shards were at 45 to 65% at 3,000/s on 99 machines, so even without a weak machine it fills below that. Sixty copies of 10 GB take minutes, and nothing but traffic says which band will need them.
- Otherwise only a cheaper call helps. Sending takes most of such a node's time.
