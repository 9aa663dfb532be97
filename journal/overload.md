# Overload on one node: few places, and a refusal on arrival

*This design has been replaced by [one scheduler](scheduler.md).*

Figures are single runs of `hexad bench --rate N --duration 8`, with 50,000 triples/s offered, on an 8-core VM that also ran the client.
Its speed drifted and the store grew, so compare only neighbouring rows. [The gate](gate.md) deals with overload that no one node sees.

## The problem

A node had 16 places, and a query that had run for 150 ms moved to one of 64 more. Under overload *every* query runs for 150 ms, so
each of twelve small nodes ran 80, in 28 MB. Queries were refused after waiting, some for want of memory in mid-run, and
the writes got what cores were left. The throughput of queries looked fine, because it was taken from the writers.

Twelve nodes of 128 MiB, which serve about 190 queries/s, offered 700:

| places, and when a query moves on | answered/s | their p99, ms | wait for a 429, p50, ms | triples/s written | p50 of writes, ms |
| --- | --- | --- | --- | --- | --- |
| 16, after 150 ms | 166 | 16,079 | 607 | 16,097 | 5,400 |
| 8, after 1 s | 153 | 5,168 | 23 | 47,589 | 546 |
| 4, after 500 ms | 176 | 3,612 | 15 | 49,627 | 154 |
| 2, after 500 ms | 179 | 1,333 | 10 | 50,050 | 84 |
| 1, after 500 ms | 162 | 1,269 | 6 | 49,976 | 46 |

Writes needed no priority of their own. They only needed the queues inside the node to be short. But at 200 queries/s, two places refused
189 queries where four refused none.

## Why not simply four places

A node that coordinates queries on far shards mostly waits. Four places and 100 ms a query would cap it at 40 queries/s. The number of
places should follow whether the *cores* are the limit, and a node cannot read that from its own CPU time when it shares a machine. It can
from its timers, which fire late whoever has the cores. So a query gives its place up after 10 ms if timers are on time, and after 500 ms if not
(736d794).

That was still too few for nodes with memory to spare. On six nodes of 2 GiB at 700 queries/s, which is their limit, it refused 0, 287 and 42
queries, and 16 places refused 0, 0 and 99. So a node has up to four places a thread, if it has 6 MB for each (70d831f). Against the
fixed 16 it then answered 633, 621 and 598 of 650 queries/s, where those answered 584, 574 and 610; of 2,500, it answered 523 to 532 against 549 to 576.

## Refusing on arrival

A queue that times its waiters out refuses after the longest wait, and serves only those who have nearly waited it. Ours knows how long a
place is usually held, so it tells a newcomer at once. The wait is reckoned for the client's own line, and the lines take turns, so a flood
is refused while another client is served. The `WHERE` clauses of a client's updates have a line of their own.

We expected to have to refuse before parsing. We did not try it: the rows above show no loss that it could win back.

**A bug that these runs found.** Even at a rate that the cluster served, some updates got a 429, "there is no memory for this update just
now": they shared a pool with spooled answers, and did not wait. An update that meets overload now backs off and tries again, as after a conflict.

## A figure that was too good

The overload scenario first reported that, at three times its best rate, a cluster served 245% of that rate. It was
counting queries that *arrived* in a ten-second window and were answered at any time later, so it measured the depth of the
queues. It now counts answers that were finished within the window. On many shards it can still pass 100%: the gate refuses only wide
queries, so those that are answered are cheaper than the mix.
