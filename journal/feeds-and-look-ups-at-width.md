# What a write waits for and costs among hundreds of nodes

**Problem.** [At 40 billion triples](runs/forty-billion-again.md) a write spent 65 ms of its 100 on its terms. Queries wait for feeds, and a late feed was raced only after 150 ms. And on 399 nodes a write took 435 messages, most of them to feed replicas.

## All runs of a dictionary at once

A new term is in no run, so it was sought in each in turn: an index page, and then a block. From the first run that the cache cannot answer for, a look-up now asks the disk for all runs' index pages together, then for their blocks, and then does the same for the candidates' text.
The oldest id still wins, since candidates are compared in the order of their runs.

A simulated disk counts how often a reader waits in sequence. For 24 terms in twelve cold runs that is now at most four times, where by the code it was up to four for each run. It has not been timed on a real disk.

A term that is in an old run now costs reads of the later ones too. So a cached run is still searched alone, and so are batches of over 4,096 seeks, which keep the disk busy anyway.
**A Bloom filter for each run was not built.** It would spare new terms every read, but a shard of the band for literals has about 150 million terms, and filters have an eighth of the cache.

## Racing a late feed

A replica's patience begins at 15 ms, and a relay's at 8. It doubles with each late source, and twenty deliveries halve it, so about one fetch in twenty is raced however slow all are.
The old rule, which kept a doubling for 5 s, would have been doubled most of the time: with stalls of 1%, one of a feed's two sources stalls every 5 s.
In the simulation a wanted commit passes a frozen relay within 40 ms, where the test allowed 250. A write's look-ups already followed a quantile, but an entry node of a wide cluster takes too few writes to leave its first 15 ms. That is now 5.

## Feeds that rest

The profile of 201 nodes under writes has no peak. The kernel takes a third and tokio a sixth, and the hottest function of ours 1%. Every round wakes every replica, with cold caches, to apply a dozen entries.

| option | |
| --- | --- |
| Feed only the shards that a round touches. | Three writes touch nearly all, and the rest must still hear that there is nothing. |
| Have relays push, with no request for each tick. | It would halve the feeds' messages under any load, but wakes each replica as often. It needs flow control and a new message. Not built. |
| **Let a replica that nobody has read for 3 s fetch four times a second.** | The first reader ends its rest, and waits one round trip to the relay. |

201 nodes with bands on four cores, with 25,000 triples/s and no queries, beyond what they use when idle. It is one run of 12 s each, and the later build has other changes too.

| | 7c73128f | now |
| --- | --- | --- |
| messages a write | 352 | 196 |
| CPU a write, ms | 52 | 33 |

So the targets, half the messages and 0.42 of the CPU, are **missed**, and 399 nodes were not run.

**This saves nothing where queries keep every replica busy,** as the main job does at full size. There only pushing, or longer rounds, would help.

## One client's refusals (I34)

The log remembers 49,152 refusals, and a long write renewed the look-up of its key every 30 s. So 1,640 refusals a second made it lapse. Each refusal is a commit, so the look-up is now also renewed after 8,192 commits.
That holds up to about 150,000 refusals a second, and needs no new record. A node that is paused for all 49,152 still gets the 503. Test: `a_long_write_commits_although_others_are_refused_faster_than_the_log_remembers`.
