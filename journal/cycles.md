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

CYCLE_TABLE

## What went wrong

- **Remembering counts was not enough for long cycles.** With only that, each pair of opposite corners of a 4-cycle still took an intersection. A list that outlives many intersections now
  tallies, for every node, its neighbours in the list. TALLY_FIGURES
- **The first rule took the multiway join too readily.** It compared the edges with a binary plan of the cycle alone. For `?a :journal ?j; :mentions ?c . ?b :journal ?j; :mentions ?c`, with `?a` narrowed by other patterns,
  the multiway join took 577 ms of CPU where a hash join of the two stars took 73. Two things were missing: the rest of the group, and that numbering a node costs more than loading an edge. RULE_FIGURES

## Left as it is

- A filter on two variables, such as `?a != ?c`, is applied after the join, so the solutions are listed even if they are only counted.
- A group with two separate cycles gets a multiway join for one of them. Patterns with a variable predicate or graph, and paths, take no part in it.
- The binary planner's own estimate for a cycle is still the formula. It is corrected by real counts after each closing step.
