# Slow shards

*Failing early, stragglers and patience have been replaced by [one scheduler](scheduler.md).*

The figures, their commands and the machines are in [runs/stress.md](runs/stress.md).

## Hedge, or fail early and run again

With 100 shards in a zone, nearly every chain meets any one frozen node. Two remedies were built.

**Fail early.** While a call is outstanding its peer is pinged. One that stays silent for about 100 ms fails the attempt,
which runs again on other replicas, and later queries avoid that node.

**Hedge** (088c122; removed since). A query that has taken longer than 95% of recent ones is started again in another
zone, for at most one query in twenty, and the first to finish counts. An attempt is given up only after a second.

On 300 nodes, the p99 with a frozen node in each zone was 452 ms when failing early and 1,149 ms when hedging; healthy,
both were near 470. With neither, it was 3,092 ms. Hedging was ahead in no case by more than the noise. The likely reasons, which I did not measure
apart: in a mix whose queries take from 1 to 500 ms, the slowest 5% are not the unlucky ones but the *large* ones, so the
allowance is spent on them; a frozen node stalls far more than one query in twenty until it is noticed; and the hedge's zone
has a frozen node too. A ping asks the right question, which is whether the peer is alive, and it names the culprit.

Hedging single tasks, as the starting design had it, was not built. A task's input has been sent to one replica only, so
the senders would have to keep their output and send it again.

A node that runs one twentieth of the time answers a ping within 40 ms, which under load does not stand out. At first it stayed in use,
and the median query took three times as long with one in each zone. Now that stragglers are avoided, the median does not move.

**A frozen node in every zone.** Once the healthy p99 had fallen to 80 ms, the scenario failed again: the wide queries of the fault's first
second took 1.0 s. Each left its zone after a failure, and met the next zone's frozen node. A query now goes round one failed node
first (617960e), and the same three seeds gave 216 to 266 ms.

## What 300 nodes found

**No ports left.** The first chain query failed with "address already in use". A node binds its own address before it
dials, so that firewall rules can name it, and binding takes a port from the address's 28,000 *before* the kernel knows
the peer. With an address for each node that never matters. With 100 nodes on one address, each dialling all the others
on several lanes, it does at once. `IP_BIND_ADDRESS_NO_PORT` leaves the choice to `connect` (2d00d56).

**Routes in every task.** Each task carried five bytes for every shard, so a stage's bytes grew with the square of the
shards. They are now packed into a few bytes (9854432).

**Relays are not optional.** Sent directly, a chain of 100,000 paths took 170 messages for each shard against 20, and
the main job collapsed at a rate that it otherwise serves, even over loopback. Each further relay costs a message from every
sender, so there are now fewer when senders are many. That saved 12% of the messages; the p99 was 5 to 9% lower in two pairs
of runs, which is within the noise.

## Stalls that pings cannot see

The [independent check](independent-check.md) found reads stopping for 2 to 3 s where writes were back within one (fixed in e763cd7).

- **A replica that answers, but whose feed is cut.** It passed every ping, and each task waited a fixed 2 s for it to reach
  the snapshot. That wait had been chosen for copying and writing, and queries inherited it. A task now waits three times the
  attempt's patience, which is 300 ms at first, and longer only when no other replica is left.
- **A zone that is cut off, tried a node at a time.** Patience doubles with each failure, so five nodes took 3.1 s. Our tests
  of losing a zone had two nodes in it, or exercised only the log. After a failure a query now leaves that node's whole zone.
- **Patience carried from one fault into the next.** The repeat of the check still found 2.3 and 2.5 s, in queries that had begun
  during the previous fault. They had doubled their patience, and preferred untried nodes of the dead zone to healthy ones that had
  failed them earlier. Patience now grows past 300 ms only when every other replica has failed twice, and the latest failure's zone
  counts against its nodes. We have not measured what this does to a cluster that is merely overloaded.

## Slowed nodes are forgiven too soon

With three slowed nodes among 300 the p99 is 250 to 310 ms, and the limit about 265 ([the runs](runs/stress.md#slow-shards)). We guessed that each entry node
took too long to notice, and let three straggles do in place of six (d5fc52e). One seed went from 309 to 264 ms and another from 252 to 297, which shows nothing.

We should have looked first. Logging each change of mind showed that they are noticed at once, and **cleared again about once a second**: each of the three became suspect about 70
times in a run. A probe counts as prompt within eight times the usual ping. Pings are sent only when calls are slow, so that can be more than the 38 ms for which such a node sleeps.

f4ff2c2 held a suspect's probes against another peer's, asked at the same moments. In its one trial the slowed nodes did stay suspect. But there were ten times as many suspicions in all, and over 1% of queries failed
in every faulted window. Other work was on some of those cores, so it may be innocent. We could not show that, and 25cdb79 takes it out. Both trials had 16 cores and `--rate 60 --traffic-seed 11`.
