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

## What remains

- Measure on quiet machines, on 99 nodes, and whether the top rate has moved.
- A refusal comes only after parsing, confirming the snapshot and fetching the constants. That is much of what a short query costs, so refusals take cores from answers, and are late. Admission should come first while there is any delay.
- A heavy class gets a sixteenth of one light *client's* share, so very little beside fifty of them. We suspect that of the remaining tail. Dividing the weight by the ratio of the levels' numbers of classes is untried.
- Long queries are refused once so many clients have one waiting that it would take an eighth of its timeout. No test reaches that rule.
- Choosing another zone still goes by the client's own queue, so it seldom happens with many clients.
