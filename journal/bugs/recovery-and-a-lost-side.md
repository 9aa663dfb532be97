# A recovery gave up a replica that had lost one side, although the other side held its quads

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** Four of a load's six orderings were damaged, in five combinations, and `hexad recover` [refused one](b9-one-damaged-ordering.md). That one had lost OSP, OPS and POS. Of all 15 combinations, bfb194b refuses the six that hold a whole side.

**Cause.** An ordering was built again only from another of its own side, since the two sides of one shard hold different quads. But each quad is on the subject side of one shard and on the object side of one, so the zone still had them all.

**Fix.** A recovery builds a lost side from the other side of all shards (`crates/store/src/repair/side.rs`). They have merged old versions away at different times, so it takes the newest commit that they can all be read at. [A hub that spreads](lost-side-while-a-hub-spreads.md) needs more care.
The repaired store ends at that commit, and replays the rest from the log. Its manifest still counts as a witness of the later commits, so a log that falls short of them needs `--roll-back`.

The other shards' stores must be on the same machine, or in a folder that `--log-from` names. If one shard has lost its subject side and another its object side, some quads are nowhere, and the recovery is refused.
Running nodes do not do this. If every replica of a shard has lost the same side, the shard waits for a recovery.

**Cost.** Only in that case, the command reads every store at hand once more, and sorts the side four times.

**Tests.** replicas: those in `lost_sides.rs`, on one shard, and on two with a hub. The two that recover fail without the fix.
On real processes, all 15 combinations now give every ordering back, on one shard and on two.

**Attempts to break it.** On real processes, 25 random histories had writes, racing and interrupted loads, hubs, dropped graphs and splits, on three or six nodes. Each was recovered twelve times from one or two zones, after sides, runs of the dictionary,
parents or any files had been deleted, cut or changed in one bit. In about two rounds of five the command was first killed. Every recovery without `--roll-back` gave the same dump as before, also after 9,000 of its triples were written again.
After those with it, both sides agreed, and writing the lost triples again gave no subject a second id. No round that lost only one side or only parents was refused. Whether each other refusal was needed was not judged.
The folder of another cluster, named with `--log-from`, was not used for a dictionary, since its Raft terms differ. A side was also built again after a restore. A spreading hub did [cause a needless refusal](lost-side-while-a-hub-spreads.md).
So did [a shard that lags behind a load](lost-side-and-a-lagging-shard.md).

In simulation, `whichever_side_is_lost_a_recovery_is_exact_and_admits_any_loss` (replicas) makes a random history of deletions, clears, hubs, splits, loads and elections. It then empties one side on every node,
and up to two orderings of the other, cuts a recovery short, repeats it, and compares all six orderings of every replica with what was written. It was also run with harsher histories, which end in the middle of a split or of a hub's spreading, or with a node cut off:

| | recoveries | kept everything | admitted a doubt or a loss | refused | wrong |
| --- | --- | --- | --- | --- | --- |
| a lost side | 240 | 240 | 0 | 0 | 0 |
| with random damage to logs, layouts, manifests and dictionaries too | 310 | 125 | 158 | 27 | 0 |

About one in seven of the rebuilt stores went back to an earlier commit. The stores of another cluster, in a folder that `--log-from` names by mistake, are not used (`a_lost_side_is_not_built_from_the_stores_of_another_cluster`).
