# Bounding the loaders at a shard

**Problem.** [At full size](runs/forty-billion-again.md#the-load) 399 loaders gathered at the three slowest shards. Look-ups outlasted their time-outs and were sent again, uploads stalled behind them, and 430 tries failed.
The log let 16 loaders number terms at a shard *on average*, and any number at one. Afterwards the last merges rested five sixths of the time.

**Reproduced** with eight shards of one replica, of which that of the literals shares a core with twelve spinning processes:

```sh
scripts/many-loaders BINARY --nodes 8 --zones 1 --node-memory 3GiB --loaders 128 --triples 250000 --piped --bands= --slow 5 --spinners 12 --seconds 400
```

**The roofline.** Unhindered, that node's part takes 15.5 s of CPU, so 200 s at a thirteenth of a core.

## Decision

1. **The leader lets at most [24 loads](../crates/log/src/loads/limits.rs) number terms at a shard.** Its refusal makes no entry and never touches that shard. The loader then tries another wave, so the other shards stay busy.
2. **Look-ups [wait for a turn](../crates/node/src/load/quotas.rs) before they ask for a thread,** so an upload waits behind one at most. One that has waited 5 s gets a 429, and is not begun only to time out.

One run each, on four cores of a machine that was five to ten times oversubscribed. Loaders were killed after 400 s. Every count equalled the sum of the commits.

| | loaders that committed, of 128 | said that a call timed out | said that an upload stalled |
| --- | --- | --- | --- |
| before, but with the longer patience for uploads | 78 in 400 s | 739 times | 436 or more |
| turns for look-ups alone | **14** in 400 s | 424 | under 13 |
| the bound alone | all in 310 s | 34 | 23 |
| both, and the merges below | all in 303 s | 18 | under 18 |

**The bound is the mend.** I had expected turns to help by themselves, and they made it worse. I think that is because a node must read and decode a look-up in order to refuse it, which a starved one cannot afford.
They are kept since, with the bound, they took the median step that sends indexes from 5.0 s to 0.8.

**What it costs.** A loader can now wait for others at a shard, and 24 that die there hold it until they expire. Only loads of one client count against each other, so a token cannot shut out another.
The number is half as much again as the mean that the log already allowed. No other was tried. The look-ups after a wave's adoption are not counted.

## Merges

3. **Once four loads are unmerged, [merges take no rest](../crates/node/src/replicas/merging.rs) until none is due.** A large merge that is under way had stopped counting as overdue.
4. **Amid loads, a thread merges the orderings whenever it finds a core idle.** It works for 100 ms, and goes on if it got 80% of a core. The node's own CPU time would not show a loader on the same machine.
   It takes only sixteen runs of like size, since otherwise each result is merged again with the next fifteen.

One node, 200 loads of 150,000 triples, 32 at a time (`--at-once 32 --merged`). Two runs each, in turn, on the same busy cores.

| seconds | neither | no rests | and idle cores |
| --- | --- | --- | --- |
| until the last commit | 83, 66 | 94, 70 | 102, 85 |
| from then until the node was at rest | 41, 39 | **18, 16** | 18, 28 |
| the node's CPU in all | 95, 96 | 100, 90 | 96, 99 |

**Idle cores gained nothing here, and may have cost,** since none was idle. With 100 loads whose loaders were kept to one core, the end came after 118 and 98 s without them and 89 and 93 s with them, which is within this machine's noise.
They are kept for what [real machines](runs/a-machines-share.md) showed: while the last loaders ran, the median list fell from 184 runs to 115 in one cluster, and from 248 to 79 in the other. The old rule stops at 192.

**The cost:** queries right after many loads now share their cores with a merge that never rests, for a shorter time.

## The band for literals stays the default

| | hashed | the band | twice its weight |
| --- | --- | --- | --- |
| the command above without a slow node: CPU of all nodes, s | 100, 98 | 83, 80 | 94, 81 |
| of the busiest | 15.4, 14.7 | 15.6, 15.7 | 14.9, 13.9 |
| [18 machines with 300 million triples a shard](runs/a-machines-share.md): the load, s | 451 | 457 | |
| a loader's median step for terms, s | 6.8 | 8.8 | |
| CPU of the busiest node, and the mean, in the first 280 s | 226; 202 | 262; 186 | |
| p99 of the main job, and of the varied mix at 2,000/s, ms | 279; 214 | 310; 559 | |
| [a query's CPU at 133 shards](bands.md#productions-width), ms | 17.1, 10.6, 12.4 | 9.7, 9.9, 10.0 | |

The band costs a load of real size next to nothing, and saves every query of a wide cluster 7 to 43%. A wider one gains under a tenth on its busiest node, and fills the other bands' disks by a fifth more.
On six shards it has no messages to save, and was somewhat worse.

**What this does not show.** Those 18 loaders were at different steps at any moment. When 399 begin together, all number their terms at once, and the other machines then wait for the band's.
That should now be slow and no failure, but it has not been run again. So the manual still advises `--hash-literals` for such a load.
