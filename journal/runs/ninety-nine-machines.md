# Ten billion triples on 99 machines, before and after the work on speed

## The questions

- **Where do the slowest queries of the main job spend their time, now that the placement is at rest and star files are off?** Counts on hubs compute for ten times as long as a model on one machine says. That depends on real shards under real writes.
- **Does `carry_wide_stages` shorten a chain?** One machine has no network whose slowest call could show it.
- **What did the changes gain?** The same steps are run again after them.

99 machines are the fewest that have shown the p99 of the full size. They are held for 35 minutes at most, each time.

## The method

Both runs had 99 machines of 2 cores in three zones, and a client with 8. `scripts/many-machines` drove them, with `memory = "3GiB"`, TLS, tokens, bands, 300 clients and 50,000 written triples/s. No other setting was changed, except where a row says so. The builds had no LTO.
The first took 103 core-hours, and the second 161. The second was held for 47 minutes, partly since three tries at one experiment failed through mistakes in their script. The [reports and the machines' figures](results/ninety-nine-machines) are kept.

**Machines differ from run to run by more than any change here gains.** 14e1b461 had a typical query of 41 ms on other machines of this kind, with a placement that never rested. 5c7501b7, from before all work on speed, had 23 ms in the first run, and 25 to 29 in the second.
So only steps on the same machines can be compared. 14e1b461 was not run on these.

The oracle checked 320 answers of the first run and 528 of the second, drawn from the steps of all builds. **None was wrong,** and two of the second were too large to check. No node panicked or passed 2.2 GiB.

## Old against new, in turn

Each step restarted all nodes with one build, warmed them up for 25 s, and measured the main job for 45 s. The order was old, new, old, new, new, old, new.
*Old* is 5c7501b7. The first two new steps are 9a4501d3, which lacks the planner's changes, and the last two are 49902c20. No step had an error.

| ms | old | new | |
| --- | --- | --- | --- |
| the p99 | 282, 382, 333 | 263, 246, 289, 294 | about a sixth less, but the ranges overlap |
| a typical query | 25.0, 28.8, 27.3 | 25.5, 26.5, 23.6, 28.7 | no clear change |
| the median of "gene to trials" | 105, 105, 101 | 83, 80, 78, 86 | **a fifth less** |
| of "evidence count" | 100, 102, 101 | 79, 70, 66, 87 | **a quarter less** |
| of "all paths" | 227, 308, 263 | 192, 199, 195, 223 | **a quarter less** |
| the p99 of subtrees | 118, 639, 1,444 | 137, 168, 222, 155 | **the long tail is gone** |
| the p99 of hub stars | 333, 478, 527 | 422, 456, 460, 483 | no change |
| the median write | 37, 36, 32 | 40, 43, 40, 40 | **a sixth worse** |
| the writes' p99 | 112, 165, 146 | 142, 141, 162, 156 | no gain |
| cores that the nodes kept busy | 23.2, 24.3, 22.9 | 19.5, 20.2, 19.3, 21.3 | **a seventh less** |

One "gene to trials" of the last step took 9.5 s. No node logged it as slow, and it was not traced.
With the varied mix 9137 at 3,000/s, for 20 s once each, the p99 went from 546 to 384 ms, and the writes' from 250 to 354.

## Where the time goes now

This is the second run, and the main job is five minutes of 49902c20. The limits are those of [an earlier run](where-the-time-goes.md). Shares are of all cores, up to the time when 90% had finished.

| phase | the limit | half; 90%; last | computing | sending | disk | stolen | waiting, and for what | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| load: parse | | 56; 89; 199 s | 73% | 22% | 0% | 2% | 2% | slower machines: 8% stolen |
| terms | | 243; 329; 347 s | 35% | 22% | 0% | 5% | 37%, for the shards' replies | slower machines |
| index and commit | 75 s for all of the load | 318; 415; **442 s** | 41% | 42% | 0% | 15% | 2% | they began later |
| merging | | 551; 606; 726 s | 69% | 11% | 3% | 4% | 12% | slower machines: 18% stolen |
| **the main job** | **12 ms;** a p99 of **40 to 140 ms** | typical **31 ms;** p99 **303 ms** | 6% | 11% | 1% | 7% | **75%, for round trips** | chains 61%, "all paths" 32%. Over a third waited longest for one of four nodes. |
| varied mix 9241, 2,500/s, one machine killed | the same | typical 48 ms; p99 1.9 s; 0.4% failed | 19% | 27% | 0% | 8% | 46% | more work: the three replicas of one shard of compounds had 82% of the longest waits |

| mean ms, in the main job | in all | network | work | outside the server | snapshot | unanswered | feed | disk | core |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a typical query | 32 | **16** | 5.8 | 3.3 | 2.5 | 2.1 | 1.3 | 0.6 | 0 |
| the slowest 1% | 459 | **158** | 127 | 119 | 10 | 8 | 5 | 21 | 11 |

![Five minutes at 200 queries/s](results/ninety-nine-machines/main-200.svg)

The hosts took 7% of the cores in that step, against 3% in the first run's main job, and about half of three machines'. The placement rested, and the lead did not move.
In the other steps a leader offered the lead seven times, always within two minutes of a restart, and in both builds.

## Against the targets

The targets are for the full size, which has not been run since, and is slower.

| | target | 99 machines, five minutes | |
| --- | --- | --- | --- |
| the main job's p99 | 250 ms | 303 ms, no error in 60,063 | missed |
| a typical query | 24 ms | 31 ms | missed |
| the median of "gene to trials" | 80 ms | 92 ms | missed |
| the p99 of subtrees | 250 ms | 186 ms | met here |
| the p99 of hub stars | 250 ms | 318 ms | missed |
| the writes' p99 | 100 ms | 182 ms | missed |
| the varied mix with a hundredth of the machines dead | 5,000/s for a minute, without errors | 596 errors at 2,500/s, and 16% at 4,000/s. One time-out at 1,000/s, with none dead. | missed |
| [six nodes](../full-cores.md): the varied mix, over 7c73128f | 1.25 | 1.31, 0.96 and 1.00 on three seeds | missed |
| [there](../group-commit.md), the CPU of writes, and their peak | no worse than 7c73128f | the same CPU; the peak was 5% lower before the last change, which was not timed | half met |

## `carry_wide_stages`, and the congestion control

These are steps of 35 s in the first run, each after a restart, in this order.

| ms | on | off | off, with CUBIC and no slow start after rests | on |
| --- | --- | --- | --- | --- |
| the median of "gene to trials" | 68 | 81 | 82 | 71 |
| of "all paths" | 205 | 259 | 267 | 184 |
| the p99 | 183 | 238 | 242 | 208 |

So the setting gained about 15% on chains. [Narrow stages](../waves.md) now gain as much here without the entry node, and the setting is deleted.

## Three changes side by side

A restart moves a median by a tenth, which hides a gain of one trip. So five streams of 80 queries/s ran at once for 70 s, beside the writes, on a build in which a request could turn each change off. The cells are geometric means, in ms.

| turned off | compound star | look-up | papers | pipeline batch | gene to trials | gene to disease | all queries |
| --- | --- | --- | --- | --- | --- | --- | --- |
| nothing | 19.8 | 20.3 | 28.7 | 36.9 | 103 | 82 | 36.0 |
| sending a wrong guess's stages again at once | 20.1 | 22.3 | 29.1 | 37.6 | 107 | 83 | 36.9 |
| running ahead for costly queries | 19.5 | 20.5 | 27.5 | 36.5 | 104 | 81 | 35.4 |
| fetching the ids of a `VALUES` list ahead | 20.1 | 19.7 | 28.7 | 38.0 | 103 | 83 | 36.9 |
| all three | 20.5 | 20.7 | 30.9 | 39.7 | 109 | 81 | 37.5 |

Classes that a change cannot touch differ by about 3%. So the first gains 2 to 5% on short queries, and the third 3 to 7% on the pipeline batch, both barely more than the noise. The second gains nothing, and is deleted.

## What stands in the way

- **Trips, and machines that lose their cores.** A short query needs two stages, its text and the client's trip, and the network is half of a typical wait. Three in four cores are idle. Only fewer trips would help, such as text that is stored beside its subject.
- **The full size gains nothing from narrow stages,** since its bands have 24 to 47 shards, and the bound is 16. Its chains still go through heads, and it has lost `carry_wide_stages`, which was never tried there.
- **"All paths" is 1% of the mix, and about 100 ms of it is sending 17 MB.** So the p99 cannot fall much below that query's median of about 200 ms.
- **One shard's three replicas fill while half of the cores are idle.** It was a shard of proteins in the first run, and one of compounds in the second. Sending costs 1.4 to 1.7 times the computing, and a machine is full at 4,400 packets a second. [An extra replica](../a-band-that-fills.md) takes about seven minutes.
- **Some answers are simply large.** Of the same 1,482 heavy queries, four passed 8 s before [the planner's changes](../plans-at-size.md) and five after, all of them long-6 of seed 8821. The geometric mean was 71 and 65 ms, on different machines. So that template is **not mended.**
- **Writes wait for rounds, and for voters whose cores are stolen.** Larger rounds took back the CPU, and cost the median write 6 ms here. Passing the lead on showed no gain in the p99 on these machines.
