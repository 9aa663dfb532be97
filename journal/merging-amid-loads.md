# Merging amid hundreds of loads

**Problem.** [At full size](runs/forty-billion.md#the-load) 399 loaders took 850 s, with the median machine half idle. They said 5,417 times that they waited for some replica's merges.
Each load adds a run to each of a replica's seven lists. One thread merged them, smallest first, and 33 dictionaries on any of 399 replicas stopped every commit.

**The roofline.** A machine's share is about 300 s of CPU for its generator and loader, 150 for look-ups, and 100 for taking files and merging dictionaries. That is 275 s on two cores, and 400 on the slowest machines.
Merging the six orderings takes about 500 s more, and no loader needs it.

## Decision

A replica that no query has read for 30 s has two further [paces](../crates/node/src/replicas/merging.rs). Beside queries nothing has changed.

| | what merges | why |
| --- | --- | --- |
| 16 or more loads are open, or the last of them still are | The dictionary, twelve runs or more at a time. An ordering only when it is half way to its limit, sixteen runs at a time, at a low priority. | Loaders read only the dictionary. Narrow merges are mostly wasted, and urgent ones took the loader's cores. |
| merges are overdue, and no load is open or one is waiting | Up to four lists at once. | The second core was idle. |

- **The dictionary has the same limit as the other lists.** A long one slows look-ups on that replica alone.
- **The limit is a run for each 8 MiB of the budget,** where it was 16, so 3 GiB take 384. I first chose 6 MiB, which raised the limit of the smallest nodes too, and two tests caught that.
- **Loaders ask [the replica that has lately answered soonest](../crates/load/src/replica_choice.rs),** so a slow machine's look-ups go to its peers.
- **A large load takes small waves from the start.** Waves were sized by the loads that were open, so the first loader took all shards in one. It then needed all 399 replicas to be ready at one moment, and filled the log's room for numbering.
  That would explain the 723 s of the slowest loader and its 46 million wasted ids. I found it by reading.

Leaving a slow replica out of a load was not built. It would fetch the same files later, and have the same merges to do.

## Measured

200 loaders of 80,000 triples each, into three nodes of 3 GiB on four cores. Two runs of each, in turn, on a machine that was two to seven times oversubscribed. Every count was exact.

| | before | after |
| --- | --- | --- |
| loaders said that they waited for merges | 78, 14 | 0, 0 |
| the nodes' CPU until the last commit, s | 128, 80 | 58, 58 |
| what they wrote until then, GB | 5.5, 3.6 | 2.3, 2.3 |
| the nodes' CPU until all was merged, s | 152, 119 | 122, 134 |
| seconds until the last commit; until all was merged | 76, 50; 98, 78 | 40, 47; 68, 90 |

So the work is moved behind the commit, and is not less. **Queries that come right after such a load meet more runs than before,** until `hexad_replica_runs_max` has fallen.
The changes were not measured apart. One shard has one wave, and its replicas shared their cores, so the last two show only [on many machines](runs/forty-billion-again.md).

## At full size it failed

[The load took over twice as long as before](runs/forty-billion-again.md#the-load), and most loaders failed at least once. That run also had the band for literals, which put nearly all of the dictionary on a fifth of the machines.
Nobody waited for merges any more, but those waits had been the only brake on loaders. **So no gain of this design is shown at size, and it may have made things worse.**
It lacks a bound on the loaders at one shard. And a replica should merge whenever its own cores are idle, whatever loads are open elsewhere. [Both were added later](bounding-loaders.md).
