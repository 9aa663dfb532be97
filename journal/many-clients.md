# Overload from hundreds of clients

**Problem.** With 100 clients at three times the top rate, answers took 25 s, where one client's took 1.7 s. Every earlier measurement had one client.
[Admission](scheduler.md) went by the waits of the query's own class, and a class is one client's. Each of 300 clients has a query or two under way, so none has a queue,
and none sends enough for its average to rise. The fair queue then serves all of them at once, slowly.

`hexad bench --clients` now shows it, and so does `many_clients` in `crates/node/tests/overload.rs`.

## What each change gained

Nine simulated nodes that serve 997 queries/s are offered three times that for 8 s, a third of them chains. One seed. The figures are the answers' p99.

| | 300 clients | 20 | 4 | beside six floods: others refused, of 984 |
| --- | --- | --- | --- | --- |
| before | 8.2 s | 4.0 s | 3.4 s | 0 |
| 1. a wait that 5 of the last 16 clients had counts for all, scaled by their numbers of jobs | 1.9 s | 2.4 s | 3.4 s | 186 |
| 2. and a forecast; clients that ask over twice as much are left out | 0.84 s | 1.4 s | 1.7 s | 13 |
| 3. and 8 of 24 (kept) | 1.1 s | 1.1 s | 1.2 s | 0 |

Beside one flood nobody else was refused in any of them. The times of line 3 are from after other work had raised the capacity to 1,245, so they do not compare exactly.

**Other clients' waits.** A mean over all jobs would be the flood's own wait, since most jobs are the flood's. So each level keeps one sample for each of its last clients, and we take a quantile.
Sparing "clients below an equal share" needs slack: on a large cluster a node sees each client so seldom that all of them are below it.

**The forecast.** The 3.4 s with four clients was no matter of fairness. Chains came several times as fast as they were served, and a wait is known only when it is over, so seconds of work were in before the first refusal.
The entry node now divides the queries that it has in flight at a level by the rate at which they end. Each other client counts for at most as many as the asker has, which is what fair queueing gives them.
It refuses only beyond 1 s, where the query would miss its limit anyway, and only once there are real waits for cores, since a frozen peer also stops queries from ending.

**Wrong guess: a flood is easy to tell by how much it asks.** We count what was admitted, and a flood that is being refused gets few chains through: about seven a second in each zone. Others were refused for the floods' 1.3 s, so these
must at times have passed for ordinary clients. Line 3 only moves that boundary. With eight or more floods at once, ordinary clients may still see some 429s.

**Not measured apart.** The run queue scanned all classes at each morsel, and the averages at each job. Both are now indexed. While the memory for queries is over three quarters full, a burst is allowed only what a standing queue is.
Refusing outright there would let one client's huge query shut everybody out.

## On real processes

Six nodes on two cores of a machine that was itself overloaded, 2 million triples, 5,000 triples/s written, 300 clients, 8 to 12 s, one run each. The top rate of the varied mix was about 400/s, and less whenever others took the cores:
one run of line 2 at 400/s had 1.3 cores, and refused a third. No checked answer was wrong. **The aims of 2 s for answers and 100 ms for refusals were mostly missed here.**

| | offered | served | answers' p99 | refusals' p99 | triples/s |
| --- | --- | --- | --- | --- | --- |
| before, varied | 1,200/s | 319/s | 16.4 s | 231 ms | 4,821 |
| line 1, varied | 1,800/s | 407/s | 6.2 s | 139 ms | 4,950 |
| line 2, varied | 1,200/s | 512/s | 3.1 s | 144 ms | 4,991 |
| line 2, varied, with a raised priority | 1,500/s | 682/s | 1.9 s | 123 ms | 4,956 |
| line 2, short queries alone | 2,400/s | 571/s | 2.0 s | 122 ms | 4,319 |
| line 2, main mix | 900/s | 300/s | 3.9 s | 86 ms | 3,680 |
| line 3, varied, a less optimised build, with a raised priority | 1,200/s | 581/s | 4.1 s (median 153 ms) | 134 ms | 4,994 |

## Why admitted queries starved

Each rule had a switch while we measured. The times are simulated, on one core, and each is of that rule alone being off.

| rule | case | without | with, at most |
| --- | --- | --- | --- |
| The queue's clock also advances with service | 10 ms of work beside a stream of new clients | not done after 100 ms | 100 ms |
| A level's weight is divided by the ratio of the levels' numbers of classes | 30 ms beside 50 clients' look-ups | 1.9 s | 0.25 s |
| A query that has waited 350 ms loses its level's weight | 200 ms beside 50 clients at two levels | 4.3 s | 1.2 s |
| Jobs that go on report their waits too | 200 ms each, at three times the capacity | over 19 s | 3 s |
| A long query's wait grows with its own cost | 5 s each, with a minute to run | 504s | none |
| Zones are chosen by the crowd's delay too | each query from another client, all at one node | over 1 s | 0.35 s |

**We had suspected only the second.** The first showed in the test of zones, where most queries took 50 ms and a few over a second. In start-time fair queueing the clock is the tag of the job in service, and a new
class starts at the clock. While newcomers keep coming the clock stands still, and whoever has had one morsel is behind all of them for ever. With a few clients there are no newcomers.

**The rule that no test reached was wrong.** It took each long query to cost 500 ms. Dozens of clients' long queries take turns, so all of them timed out together. The fourth row is the same fault one level down: a wait was
noted only when a job ended, and none did.

Updates' queries skipped admission altogether. In the simulation of 11,000 of them, 442 were refused for want of memory once the schedule had changed a little. They now take turns whenever another query would be refused.

## What a refusal costs

Admission now comes before the snapshot and the constants. That was not enough: with short queries alone, three times the top rate left **28%** of it served. Six nodes on two cores, short queries,
no writes, a top rate of about 4,000/s, and 12,000/s offered for 6 s, once each:

| | served | answers' p99 | refusals' p99 | a refusal, roughly |
| --- | --- | --- | --- | --- |
| before | 3,183/s | 2.8 s | 204 ms | 100 µs |
| admission first, [thinner HTTP](thin-shell.md#http), the door, and half the forecast for cheap queries | 3,535/s | 0.96 s | 32 ms | 50 µs |

Those four were not measured apart. The door made two thirds of the refusals. It is shut to a client for seven queries and not for a time, since a lone client would otherwise be shut out altogether.
We did not guess a query's cost from a hash of its unparsed text: two queries that differ in one predicate would pass for each other.
Half the forecast first refused stars while chains were still let in, so a level is now refused whenever a lighter one is.

## Floods

Fairness among clients did not protect anybody from a flood, for two reasons. The weights of levels applied across clients, so the flood's look-ups outranked the others' joins sixteenfold.
And a flood keeps every core and socket busy, so the others wait in the kernel at each hop, where our order counts for nothing.
The simulation has no kernel, and passed all along.

The entry node now tells a flood by what it *sends*, refusals included, and marks it with a reserved range of client keys. So no message changes, and an older node takes it for any client.
Quiet machine, as below, with the others at half the top rate and the flood at three times it:

| | main mix: others' failures; a star's p99; the flood served | varied mix: the same, for short queries |
| --- | --- | --- |
| no floods told apart, and none of the rules above | 303; 157 ms; 2,224/s | 339; 208 ms; 4,436/s |
| floods come last in the queue | 38; 154 ms; 1,179/s | 143; 231 ms; 3,597/s |
| and are refused once the others wait 3 ms (kept) | 0; 104 ms; 606/s | 0; 140 ms; 1,769/s |

The price is that cores stay idle which the flood could have used. Twelve floods at once, each only twenty queries a second on a node, are not told from the others, and 9% of the others' queries were refused in the simulation.
A lower threshold would take the larger clients of a Zipf distribution for floods.

[An independent run](runs/check-of-format-14.md#overload-and-faults-under-load) has the figures of the whole, on six nodes and on 99.

## A script is no flood

On a busy machine the differential test `limited::three_nodes` got a 429 as a flood, with one query under way at a time. It changes its token every 25 queries, so its former tokens counted as small clients, and their waits as harm.
A notebook beside one quiet colleague would have met the same. Such a client still comes last in the queues, but is refused as a flood only if its queries have lately overlapped. The effect on real floods was not timed.
