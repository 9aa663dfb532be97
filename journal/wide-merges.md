# Merging hundreds of loads in one pass

**Problem.** After 399 loads a shard has 399 runs in each ordering, and [chains are refused or take seconds](runs/a-machines-share.md#queries-were-slow-because-of-unmerged-runs) until those are merged.
A merge took sixteen runs, so each entry was rewritten two or three times. The smallest merge of any list went first, so PSO and POS, which joins read, ended with all the others.

**The roofline** is one pass: decoding, nine comparisons and encoding for each entry. Encoding is the largest part, so the number of passes matters more than the speed of comparing.

## Decision

1. **A [tree of losers](../crates/store/src/tournament.rs)** replaces the sorted list of inputs, whose cost was linear in their number. An input that wins twice gives its whole stretch, which keeps the merges of a large run with small ones cheap. The dictionary's merge and the loader's use the same tree.
2. **A merge is [as wide as memory and disk allow](../crates/store/src/compaction/plan.rs).** Each input is charged 40 KiB, and decodes 256 entries at a time. A node of 3 GiB takes about 700 runs, and one of 128 MiB still takes sixteen.
   The files of loads are freed only at the end, so a wide merge takes no more than a third of the free disk.
3. **Merges go in the order of their cost for each run that readers are spared:** PSO and POS, then SPO and OPS, the dictionary, and the two that are seldom read.
4. **Amid loads, whatever fits under the limit of runs is left for that pass.** An idle core begins it once four runs have come for each load that is still open.
5. **No filters, totals or word files are made while a list has over 32 runs.** They were about a seventh of the profile, for runs that were about to go.
6. **While joins pass over 64 runs, merges do not give way to queries.** A chain then costs hundreds of times what it should, and took the cores from the only work that would mend that.

## Measured

One node of 4 GiB on two cores, started on the 400 runs that 399 loads of 375,000 triples had left. That is half a shard of the full size. Builds without LTO, one run each, on cores of their own beside a very busy machine, so times vary by a quarter or more.

| no queries | until all is merged, s | CPU, s |
| --- | --- | --- |
| e7d4d146 | 163 | 308 |
| with 1 to 4 | 105 | 197 |
| and 5 | 62 | 116 |

The last two rows differ by more than the profile explains, so some of that is noise. Amid real loads e7d4d146 would have had 192 runs by then, and so a part of its first pass behind it.

Beside eight chains a second (gene to trials and gene to disease) from the first moment, whose geometric mean was about 18 ms once all was merged:

| | no more errors after, s | chains refused or timed out | 50 ms after, s | 27 ms after, s | all merged after, s |
| --- | --- | --- | --- | --- | --- |
| e7d4d146 | 67 | 24 of the first 42 | 277 | 284 | over 305 |
| with 1 to 5 | 51 | 23 of the first 42 | 65 | 114, and once at 86 | 120 |

The target was a third of the time and no refusal, so **both were missed.** The sixth change followed from this run, and **has shown no gain**: in its one run, on cores that other work shared, 34 of the first 42 chains failed.

## At full size one replica held up the last loads

With 1 to 5, the last 15 of 399 loaders waited over five minutes for one replica, whose machine had lost half its cores to its host. It had passed its limit of 384 runs.
A replica that holds up a load hurries, and hurrying now meant a wide pass over each ordering. But a list is shorter only when its pass ends, and a load waits for the longest of six. **I had made that wait far longer than it was.**

7. **While loads are open, a list that is too long gets narrow merges first,** at every pace. Each frees fifteen runs in a twenty-fifth of the time.
8. **The limit is no longer the number that merges aim at.** A node of 3 GiB aims at 384 runs, and has loads wait from 640. Up to 1 GiB nothing has changed.
9. **Once under sixteen loads are open, idle cores make any merge.** The other nodes had stood idle with some 37 runs.

10. **A load waits for no replica while two other zones keep up.** That one takes runs up to its higher limit, and then stops its feed until it has merged. It does so only if two zones say that they will not, so no shard stops altogether.
    Leaving it out of the load's holders would have marked it, and two such replicas in different zones stop all loads. In the simulation, 70 loads now pass a replica that cannot merge at all.

These four have not been run at that size. A loader still waits for the slowest zone to take its files.

## What is left

- **The profile is flat.** The tree has a sixth of it, decoding a seventh and encoding a third. An entry costs about 100 ns, and I had expected 60.
  Six passes of the writer over each block have since become one, which was 7% of the profile and was not measured by itself.
- **The merged run keeps the commit of each load,** since the snapshots between them stay readable for `history`. The shard had 4.9 GB after merging and 4.2 before. Nothing rewrites it once those snapshots have gone.
- **The first seconds.** Until PSO and POS are merged, a few chains a second overload a node.
