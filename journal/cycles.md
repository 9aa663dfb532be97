# Cycles: a multiway join in memory, and a choice for each row in the indexes

## The problem

A cycle was joined one pattern at a time, which lists every open path before the last pattern closes a few. The planner also took edges to be independent and
nodes to have equal degrees, so it could not see this coming. With `04a5ad8`, the 5-cliques of wiki-Vote (103,689 edges) were not counted in 30 s.

## Options

| option | |
| --- | --- |
| Leapfrog triejoin straight on the indexes | A node's edges are on its own shard, so nearly every seek would be a message. Not built. |
| HyperCube: cut each relation by hashes of its variables | One round for any size, but each edge of a 5-clique is copied ten times or more, and hubs overload their cells. Not built. |
| **BiGJoin: each row counts its lists, and follows the shortest** | Built, for graphs of any size. Every partial solution is still a row that is shipped. |
| **Copy the edges to some shards, and run Generic Join in memory** | Built, for edges that fit. A partial solution costs nanoseconds, and those that are only counted are never made. |

The coordinator compares the rows of the best binary plan with the cost of loading the edges. If the binary plan looks cheaper, but begins by scanning a pattern of the cycle, a sample
of that pattern measures its first join before the plan is believed.

The first shard to load the edges samples the join, with 256 partial solutions that are extended and drawn again at each variable. That gives the variables' order, the rows, and the work.
A triangle count is mostly the loading, so it stays on that shard. A 5-clique goes to more nodes, and to all their cores.

## Measured

Milliseconds of CPU for all nodes, for `COUNT(*)`; the least of several runs, or a single run if it took seconds. The nodes had three cores between them, on a machine that was loaded several times over,
so a figure can be out by a factor of two. Eight shards are on eight nodes. The counts agree with `04a5ad8` where it finished, and the 5-cliques with a loop in Python.

| graph | pattern | answer | `04a5ad8`, 1 shard | 8 shards | now, 1 shard | 8 shards |
| --- | --- | --- | --- | --- | --- | --- |
| wiki-Vote | triangle | 746,557 | 443 | 395 | 11 | 20 |
| | directed triangle | 131,925 | 108 | 126 | 11 | 21 |
| | directed 4-cycle | 5,078,142 | 1,808 | 2,443 | 18 | 20 |
| | the same, with different corners | 4,872,608 | not run | not run | 371 | 562 |
| | directed 5-cycle | 209,835,435 | not run | not run | 89 | 189 |
| | 4-clique | 3,660,704 | over 30 s | 22,035 | 90 | 175 |
| | 5-clique | 13,493,568 | over 30 s | over 30 s | 342 | 619 |
| Twitch FR, 112,666 edges | triangle | 422,694 | 100 | 403 | 18 | 25 |
| | 4-cycle | 15,700,013 | 3,640 | 6,050 | 27 | 62 |
| power law, 100,000 edges | triangle | 63,291 | 147 | 1,608 | 11 | 20 |
| | 4-cycle | 6,873,183 | 5,044 | 9,574 | 33 | 44 |

The choice for each row was measured on the benchmark's graph of 5 million triples, on 4 shards, against the engine just before this work. The new build had debug assertions on, and other changes to the joins.

| a cycle that two properties of one paper close | before | now |
| --- | --- | --- |
| `?a :year 1995; :reportsOn ?t; :mentions ?c . ?b :reportsOn ?t; :mentions ?c` | 1,612 | 244 |
| `?a :year 1995; :mentions ?c, ?d . ?b :mentions ?c, ?d FILTER(?c != ?d)` | 632 | 113 |

## What went wrong

- **Remembering counts was not enough for long cycles.** With only that, each pair of opposite corners of a 4-cycle still took an intersection. A list that outlives many intersections now
  tallies, for every node, its neighbours in the list. The 4-cycle of the power-law graph fell from 451 ms to 33, and its 5-cycle from 5.5 s to 1.3. Commit `7a7b463` has the join without tallies.
- **The first rule took the multiway join too readily.** It compared the edges with a binary plan of the cycle alone. For `?a :journal ?j; :mentions ?c . ?b :journal ?j; :mentions ?c`, with `?a` narrowed by other patterns,
  the multiway join took 577 ms of CPU where a hash join of the two stars took 73. Two things were missing: the rest of the group, and that numbering a node costs more than loading an edge. That query has its hash join back.
- **The fuzzer hardly reached the multiway join.** Its scrambled plans drew each of the rule's thresholds separately, and a small graph passed them all in 8 of 360 queries on seven shards,
  so the test's check that the join was taken failed now and then. Scrambled plans now take it half the time, if the edges fit.

## Left as it is

- A filter on two variables, such as `?a != ?c`, is applied after the join, so the solutions are listed even if they are only counted.
- A group with two separate cycles gets a multiway join for one of them. Patterns with a variable predicate or graph, and paths, take no part in it.
- The binary planner's own estimate for a cycle is still the formula. It is corrected by real counts after each closing step.
