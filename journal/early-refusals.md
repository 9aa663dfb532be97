# Refusals while cores were idle

**Problem.** [The main mix with writes](runs/main-mix-with-writes.md) failed twice as many queries as on bca937f, with cores idle. [The checker](runs/check-after-the-first-full-run.md#the-timed-seeds) saw up to a third of its main job refused at 50 to 80
queries a second. A top rate allows no failure at all, so one early 429 costs the whole figure.

## A lone client was a flood beside its own updates

We guessed that the limits on waits were too low, and rewrote those first. Only then did we count the refusals by their text. In a short run of the checker, 15 of 3,276 named a wait. The others came from the rule for floods, or from the door that it shuts.

An update's query runs under a name of its own, so that it does not queue behind its client's reads. That name counted as a second, small client. So whoever both read and wrote was a flood, and was refused once anything else waited 3 ms.
The tests of overload had no updates beside their queries, and the measurements had 300 clients.

Updates' queries no longer count as a client. And a flood is refused for the others' sake only if there are three of them, and only during a surge that has made a queue. One application beside a few people is the usual case, and no attack.

## The limits

They were too low as well: 350 ms, halved once queues had stood, and halved again by counting lighter queries' waits twice. Queries were refused for waits of 132 ms.

| before | now |
| --- | --- |
| a limit on measured waits, its half for standing queues, two limits on forecasts, and an exception for drained levels | one expected wait: the forecast, and the measured wait too where few queries end |
| a floor for each class, with permits and a timer | a short query goes by the forecast alone while none like it is in flight |
| a door for each client, with a count and a timer | for 100 ms after a refusal, admission is first asked about a look-up |
| grace for 3 s, up to waits of 1.4 s | [one tolerance](../crates/scheduler/src/tolerance.rs): any wait for 5 s without a surge, otherwise 1 s, falling to 250 ms with the share that is refused |

A limit that falls with the share of refusals reconciles [the two aims that pulled apart](bursts-and-faults.md#how-much-delay-to-allow). The first refusal comes late, and a deep overload still has short queues.

**What failed on the way.**

- *A ceiling of 5 s on the wait during a backlog.* While nothing ends, the forecast grows without bound. With all simulated cores ten times slower for 1.5 s, one query was refused with the ceiling, and none without.
- *A sharp limit on the forecast.* Queries that come at one moment see the same number, so ten of ten were let in during an overload. The limit is now spread over 1 to 1.5 times.
- *A surge that ends at the first lull.* A busy node reads its sockets in fits and starts, and each lull opened it again for 250 ms. At 3,600 queries/s of the main mix the p99 was 5.9 s, on a crowded machine. A surge now outlasts a lull, and one that has made a queue counts until two seconds have been calm.
- *Sparing floods whenever there is no surge,* by itself. A node that has just started has no proven rate, so a lone client still lost 22 of 1,800 queries.

## Top rates

Six nodes on four cores and the client on one, 5 million triples, 10,000 triples/s written. Six such clusters ran side by side on a quiet machine, and changed cores in each of three rounds. None was built with LTO.
Each rate is from five bisections with steps of 6 s after 1 s of warm-up, so it is good to about 6%, and **is not the whole minute that defines a top rate.** The changes were not measured apart.

| queries/s | bca937f | 09234df6 | now |
| --- | --- | --- | --- |
| main, one client | 979, 662, 783 | 559, 529, under 500 | 979, 979, 979 |
| main, 300 clients | 875, 740, 783 | 979, 926, 828 | 1,095, 828, 875 |
| varied, one client | 2,316, 2,316, 2,316 | 2,071, lost, 1,480 | 3,064, 3,064, 2,316 |
| varied, 300 clients | 2,316, 2,316, 2,190 | 2,898, 3,428, 2,316 | 2,591, 2,898, 2,316 |

With one client, 09234df6 failed by 429s at a p99 of 44 to 62 ms. Now nine of the twelve searches ended on a step without any failure. The other three had some, at a p99 of 0.6 to 2.8 s.
**With 300 clients there is no gain,** and the varied mix was lower in two rounds, on steps without failures. In the lost run `hexad bench` exited with 1, and its message was not kept. No other run had a wrong answer.

| offered for 8 s | 09234df6: served a second; answers' p99 in s | now |
| --- | --- | --- |
| main, one client, 5,000/s | 1,825–1,971; 0.9–1.4 | 2,426–2,712; 0.6–0.9 |
| main, 300 clients | 2,080–2,536; 0.9–1.0 | 1,939–2,199; 0.8–1.1 |
| varied, one client, 10,000/s | 3,660–4,308; 0.5–0.6 | 3,472–4,506; 0.6–0.7 |
| varied, 300 clients | 4,289–4,396; 0.8–0.9 | 3,091–4,086; 0.8–1.0 |

The writes kept up. Refusals' p99 was 30 to 54 ms with the main mix, and **22 to 435 ms** with the varied one (before: 47 to 242), which the client's one core may explain in part.
With 300 clients fewer queries are served than before, though still more than the top rate. We suppose that more of them are costly ones, and did not check.

## Overload, floods and faults

`scripts/overload` with 300 clients and steps of 9 s, six clusters side by side as above, three rounds. **The host was not quiet:** the virtual CPUs waited 125, 117 and 55 s for it.
The top rates were given. Most runs were cut off before their last faults. Misses are bold.

| | varied, 2,600/s: nine runs | the same on 09234df6: three | main, 900/s: three | short, 6,000/s: three |
| --- | --- | --- | --- | --- |
| at three times it, % served | **63**–99; five under 90 | 112, **81**, 126 | 175–211 | **37–59** |
| answers' p99, s | 1.3–**3.1**; two over 2 | 1.1–1.2 | 1.2–1.8 | 1.9–**2.7** |
| refusals' p99, ms | 64–**168**; three over 100 | 58–**110** | 26–39 | **202–498** |
| back at half: runs with failures | **3** | **1** | 0 | 0 |
| beside a flood: others' failures | **339, 403, 448, 954**; none in five | **22, 1,376**, 0 | 0 | **9–3,193** |
| beside huge queries: failures | **13**; none in eight | 0 | 0 in two; the third's were not kept | **3,652**; none in two |
| a node killed, frozen or slowed: failures | 0 in nine | 0 in three | | |
| the leader | 0 in four | 0 in three | 0 in two | **152, 11,723**, 0 |
| a zone | | 0 in one | **286**; 0 in three | |

Where a fault cost no failure, the p99 was under 0.8 s. Short queries nearly always missed their 100 ms beside a flood or huge queries.

**So bearing more has a price.** In a sudden overload of the varied mix, 09234df6 served more, as it did above, and answered sooner. We suppose that the backlog which is let in before a surge is recognised weighs heavily in so short a run. That was not traced, and no run lasted a minute.

## A lost shard

A refusal named a lost shard only if this node had pinged all of its replicas in vain. One that had tried only its own zone's gave a 429. Now one failing replica is enough to have the others pinged, and the refusal waits for that unless one has lately answered.
A node that has called none of them since they died still knows nothing.
