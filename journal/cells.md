# Cells: one message for each machine

All figures are from VMs of 4 cores, whose speed varies by up to a factor of two, and whose traffic passes through tunnels
that use their own cores. Builds were `--release` without link-time optimisation. **Old** is 921c111, with relays. **New** is 8d30a6d, two
commits later. **Last** is 0e27f97 before a rebase; it also has other work, such as rows that are packed by the bit.

## The problem

[At a thousand nodes](exchange-at-scale.md) the limit was the CPU that messages cost. A wide hop cost each shard four: its task,
its report, its rows to a relay and its rows from one. Nearly all crossed machines, and in time they connected every pair of
nodes in a zone. Yet 25 shards share each machine, so all those messages were going to the same 13 places.

## Options

| | messages for each shard and hop | between machines | connections of a node |
| --- | --- | --- | --- |
| direct | up to one for each other shard | all | n |
| relays | 4 | all | n |
| a relay that also starts the next tasks | 2 or 3 | all | n |
| a gateway on each machine, inside the transport | 4, each forwarded twice | few | √n |
| **cells** | 2, and about 0.5 between deputies | few | √n, for wide stages |

The first two were [measured](exchange-at-scale.md#relayed-against-direct-exchange) earlier; b8abc97 removes the relays. The next two
were only counted on paper. One keeps the connections, and the other wakes more processes than before.

A [cell](../crates/exec/src/cells.rs) is a machine's shards. The coordinator sends one message to a *head* in each. The head gives each
member its task and its rows together, and gets report and rows back together. Heads send rows on to the cells' *deputies*,
where they wait for the next stage. A head's error names the member that failed.

- **There is no second mechanism for small clusters.** Up to 12 nodes, each shard is a cell and its own head.
- **Rows are cut as late as can be.** Cut at the source, 100,000 rows among 325 × 325 pairs are a batch for each row. Nor do they carry an
  address: it follows from the row and the snapshot, so whoever has to cut a batch works it out again.
- **A head is a node that the query needs anyway**, unless rows wait at the deputy. So a lookup still touches only the owners of its terms.
- **A deputy keeps no record of what it has handed out.** A relation that is read twice is handed out twice, under one
  name, and the member's inbox drops the repeat as it would any other.
- **A deputy holds at most 4 MiB of a relation**, since each of h heads may send it only one part in h. The rest goes to the shards at once.
- **Fetching terms, and ending an attempt, go by cell too.** The text of an answer costs as many messages as a hop, and
  an attempt that broke off used to write to every node, just when the cluster was in trouble.

## One zone of the thousand nodes

Thirteen machines of 25 nodes, 325 shards, 500 million triples, one copy. A zone takes a third of the queries, so 100/s here stands
for 300/s. The client sent to 65 nodes. CPU is from `/proc/stat` and packets from `/proc/net/dev`, summed over the machines.

    hexad bench --triples 500M --endpoint … --rate 100 --write-rate 0 --warm-up 4 --duration 22 --traffic-seed 11

| 100 queries/s, no writes | old | new | new, another seed, after 14 s |
| --- | --- | --- | --- |
| cores busy, of 52 | 31.3 | 21.2 | 21.3 |
| of those, in the kernel | 16.7 | 9.1 | 9.3 |
| messages/s | 168,000 | 105,000 | 107,000 |
| packets/s between machines | 135,000 | 33,000 | 33,000 |
| sockets for each node | 872 | 328 | 299 |
| p50 and p99, ms | 194, 2,101 | 70, 581 | 51, 351 |
| the first 12 s after a start | 47 errors in 1,215 | none; p99 866 ms | |

At 134 queries/s with 50,000 triples/s, old had 344 errors in 2,060 queries and a p99 of 5.4 s for writes. New had no errors and
330 ms, but its queries' p99 was 2.6 s with only 32 cores busy. The [gate](gate.md) then let eight wide queries run at once; it now grows
with the shards. No checked answer was wrong. These are single runs; [the whole cluster's](runs/scale.md) are longer. Last, on a
store that had taken writes by then, used 25.9 cores at 100/s. Old was not run again there.

`hexad bench --triples 200M --scenario hops`, with 100 nodes in one zone on one machine:

| | old | last | target |
| --- | --- | --- | --- |
| "all paths": messages for each shard | 19.9 | **13.3** | 15 |
| counting paths: rows shipped for each distinct node | 2.06 | 2.86 | 3 |
| "evidence count": bytes that go to the entry node | 1.9% | 1.6% | 5% |
| all triangles | 14.8 s | 11.9 s | |

On the 325 shards, new gave 13.6 messages and 2.94 rows. **The price is a third leg for each row**, and it leaves little room under that
target. On a graph of 40 million triples, where more of the paths meet, b8abc97 missed both: 15.9 messages and 3.48 rows (f6f012b: 24.5 and 2.53).
"Gene to disease" shipped 1,387 kB there against 599, partly because a join's one receiver now got its rows over three legs instead of
one. So an exchange that may choose its receivers takes deputies first (8d30a6d).

**Small clusters.** `hexad bench --triples 30M --mode serial --rounds 100`, old and new in turn on one machine; the geometric mean in ms:

| | old | new |
| --- | --- | --- |
| 6 nodes | 4.83, 4.48, 5.05, 4.62 | 4.53, 4.74, 5.29, 5.15 |
| 12 nodes | 5.10, 6.39, 6.68, 6.81 | 6.85, 6.95, 6.23, 6.48 |

New is 4% and 6% slower on average. That is less than the runs differ, so I can neither show it nor rule it out.

## Where I was wrong

**"Fat exchanges should go direct."** A task sends when it holds 2 MiB, so among 325 shards no piece is ever fat: they were 1 to 6 kB. And
one such query opened 100,000 connections at once. On a cold cluster, counting all triangles failed with a 503 twice in two tries with old,
and once in two with cells. At a thousand nodes, one heavy gene failed 25 attempts in a row with "its rows did not arrive": the last
batches went one way, and are lost if their connection cannot be made in time, which is our reading of the sockets' counters. Now batches
for one cell go together, and are acknowledged (0e27f97). The cold query then took 5.3 s, and left 159 sockets for each node.

**"With the messages on loopback, the cost will hardly grow with the shards."** It grows nearly as before:

| CPU for each query at 100/s | 75 shards on 3 machines | 325 on 13 | rate for 4.3 times the cores |
| --- | --- | --- | --- |
| old | 83 ms, overloaded | 313 ms | 1.1 times |
| cells | 66 ms (last) | 212 ms (new) | 1.3 times |

A wide query still wakes every shard's process four times or so, and that costs far more than the few hundred rows that it finds there. The profile is flat:
of the nodes' samples, 29% are in the kernel, 14% in tokio, 8% in the allocator, 9% in the store and 6% in `exec`, and no function of ours
has 2%. I take that for cold caches, but had no counters to show it. One thread for each node saved 5%, and `SCHED_BATCH`
12% in one run at 100/s but 1% at 200/s; neither was kept. **So four times the machines cannot give 2.8 times the queries while each has 25 processes.** That needs fewer, larger
shards on each machine.

**"Each node will have √n connections."** Wide stages need no more. But a small stage goes straight to the few nodes that it needs, and so do
the rows that it sends on. So connections still grow with the *traffic* of the last two minutes, up to every pair: last had 227
sockets a node at 100 queries/s, and 396 at 200/s. What has gone is their arrival all at once. Making the deputy the head of every stage with three tasks a cell saved 5% (157
open files a node against 165, with 325 nodes on one shared machine), and was not kept.

## Bugs

- **The test of cells had none.** It still passed when I made deputies throw their rows away. With 14 shards the least size of a
  cell rounded down to one, so each node was its own, there and in the fuzzer's scrambled plans. Only the benchmark's checks had
  covered cells of several nodes (5612ef5). The same damage now fails both tests in `crates/node/tests/cells.rs`.
- **Rows without columns weighed nothing.** A head learns which shards have rows from each one's share of the bytes, and a
  batch of many blank rows has less than a byte for each. They would have been lost. Reading found it before any test ran.
