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
| Have relays push, with no request for each tick. | It would halve the feeds' messages under any load, but wakes each replica as often. It needs flow control and a new message. [Built later](#pushed-ticks). |
| **Let a replica that nobody has read for 3 s fetch four times a second.** | The first reader ends its rest, and waits one round trip to the relay. |

201 nodes with bands on four cores, with 25,000 triples/s and no queries, beyond what they use when idle. It is one run of 12 s each, and the later build has other changes too.

| | 7c73128f | now |
| --- | --- | --- |
| messages a write | 352 | 196 |
| CPU a write, ms | 52 | 33 |

So the targets, half the messages and 0.42 of the CPU, are **missed**, and 399 nodes were not run.

**This saves nothing where queries keep every replica busy,** as the main job does at full size. There only pushing, or longer rounds, would help.

## Pushed ticks

Counted by type on 201 nodes, with 48 writes a second and enough queries to keep the feeds awake, a write took 157 messages for feeds, 96 for shards' look-ups, 26 for relays' look-ups, 13 for Raft, 8 for reports and 4 for itself and its key.

So one call now stands for up to 64 fetches or 96 KiB, whose answers come one way. That budget is the only flow control. Each answer names the commit that it follows, so a lost or overtaken one costs a plain fetch, and the race against a late source is unchanged.
Pushes take the queries' connections, since those of the log would wake a control thread first. Relays still ask their voters, which is a twelfth of the feeds' messages.

The first plan was to stop pushing for 10 s after any lost race. But one race in twenty is lost by design, so it takes three subscriptions in a row that bring nothing.

| | polled | pushed |
| --- | --- | --- |
| messages that a replica sends for 200 ticks, simulated | over 200 | under 40 |
| 75 nodes on six cores, three runs in turn: all messages for each write, with those of 40 look-ups a second | 232, 245, 240 | 191, 197, 191 |
| their CPU for each write, ms | 73, 76, 80 | 69, 70, 73 |

The second build also had the next section's change, and fewer reports. The machine had a load of 200, which is why so few nodes cost so much.

**399 nodes were not measured on idle cores, and starved cores may fare worse.** On 201 nodes at a load of 340, the median write took 0.7 and 1.1 s polled, and 1.3 and 4.5 s pushed, twice in turn. Queries took 1.3 to 1.4 times as long.
The load was not steady, so that may be noise. But a polling replica that is late takes several rounds as one, while a push wakes it for each. If that is the cause, a replica that finds pushes waiting should go back to asking for a while.

| not built | why |
| --- | --- |
| Join the look-ups of several writes at a relay. | A relay gets a write every 30 ms and is done with it in a few. Joining would mean waiting. |
| Let the leader or a cache settle new terms. | They know the terms of the last minutes. Only a shard knows that no load has brought one. |
| Feed a replica only when a query asks. | At the main job's rate a replica gets about as many tasks as ticks, and each would wait a round trip. |

## The key beside the terms

An update is parsed, and `INSERT DATA` and `DELETE DATA` look their terms up, while the log is asked for the key. Whatever could be seen from outside waits for the answer: an append, a `LOAD`, a `SERVICE`. A repeat's work is dropped.
That saves one of five round trips, which was 5 ms of 84 on 399 machines. Sending the write without asking would save two messages more, but the leader would have to tell a kept refusal of this request from another's.

## Late look-ups

Hedging the slowest twentieth does not reach calls that stall for a tenth of the time, as on machines whose host takes their cores. And among a hundred calls, a second replica is often late too.
A call is now late after 2.5 times the median, unless that would hedge over a fifth, and a third replica is asked after as long again.

| a model of 100 calls of 2 to 3 ms: the slowest's median; p99; calls | the twentieth | now |
| --- | --- | --- |
| 1% stall for 10 to 80 ms | 5; 7; 101 | 8; 10; 101 |
| 10% do | 53; 79; 105 | **15; 53; 111** |
| none, but times are exponential around 4 ms | 14; 20; 105 | 12; 19; 111 |

At first the median followed each call by a twentieth. It then ran after a quick spell, and `few_calls_are_hedged_when_all_are_slow` failed. Its steps now shrink twentyfold over 300 calls. The table is from before that.

**The floor under stalls.** If each node stalls for 20 to 200 ms during 1% of the time, about 2.6% of writes meet a stall of their entry node or of the leader. Nothing can go round either within 200 ms.
By arithmetic the p99 is then 77 ms above a usual write, so 0.6 of 7c73128f's 150 ms would need a usual write of 13 ms. Rounds are 25 ms apart at this size.

## Reports

A node of a large cluster that has only applied more commits reports every 2 s, and not every second. The leader no longer goes through all members for a report that repeats the last.
On 201 idle nodes the leader's messages were 225 a second for Raft and its clock, 200 for statuses, 180 for reports and a few for feeds, and it took 0.03 to 0.04 cores with no peak in its profile. The second change did not move that.
**The target of 0.02 on 399 nodes is missed.** It would take statuses and reports that go through relays.

## One client's refusals (I34)

The log remembers 49,152 refusals, and a long write renewed the look-up of its key every 30 s. So 1,640 refusals a second made it lapse. Each refusal is a commit, so the look-up is now also renewed after 8,192 commits.
That holds up to about 150,000 refusals a second, and needs no new record. A node that is paused for all 49,152 still gets the 503. Test: `a_long_write_commits_although_others_are_refused_faster_than_the_log_remembers`.
