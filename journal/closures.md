# Closures: a walk that guesses, and components for paths with no fixed end

## The problem

Every path with `*` or `+` was one breadth-first search among the shards, over pairs of an origin and a node. That has two costs.

With no fixed end, each origin is searched on its own. SNAP's wiki-Vote has 103,689 edges and 11.9 million such pairs, and each pair follows all
the edges of its node. With `04a5ad8`, neither `?x :p+ ?x` nor a count of `?x :p+ ?y` finished in 30 s, on one shard or on eight.

From a fixed node the work is tiny, but each level is a stage, and one more stage reads the result. A walk up eight levels of a hierarchy took about ten
round trips, where a star takes one.

## From a fixed node

| option | |
| --- | --- |
| Go on walking in a task while the next node is on its shard | It helps on one shard only. Not built. |
| Fetch the whole predicate for each query | Exact, and one stage, but it reads 50,000 edges to use eight. Not built. |
| Cache the edges against the commit that last changed the predicate | Nothing records that commit. Asking the shards wakes all of them. The log could keep it, but would have to get bulk loads, `CLEAR`, restores and an update's own uncommitted changes right, and a mistake would be a wrong answer. Not built. |
| **Cache the edges, and use them only to guess** | Chosen. |

The copy says which nodes the walk will probably reach. One stage reads the edges of exactly those nodes, at the snapshot, and the walk is made over what came
back. If it reaches a node that was not asked for, another stage follows. So the copy needs no version and no invalidation, and the stage reads what any plan must.
It wakes only the shards of those nodes.

A copy is made when the rounds that it would have saved are worth its edges, at 16,384 edges for a round, and at most once a second. A hierarchy too large for the
cache is walked a level at a time. A walk that passes 32,768 edges is left to the shards, so the entry node never does a large join.

## With no fixed end

| option | |
| --- | --- |
| Bit-parallel search among the shards | It divides the pairs by 64, but still takes a stage for each level and each group of origins. Not built. |
| Components among the shards, by colouring | It would take graphs of any size, in a number of stages that grows with the diameter. Not built. |
| **Copy the edges to some shards; Tarjan's algorithm; bit-parallel search of what is left** | Chosen. |

Components alone do nothing for an acyclic graph, and bits alone still search the giant component once for every 128 origins, so both are used. If one end is only counted,
the counters are kept by binary digit, and adding a component to 128 of them is one or two operations.

Nothing tells in advance how far given origins will lead. So the search among the shards starts, and gives up once it has cost as much as loading the edges would. That also covers
deep paths: a chain of 100,000 edges no longer takes 100,000 stages.

## Measured

Milliseconds of wall time and, in brackets, of CPU for all nodes; the least of several runs. The nodes had three cores between them, on a machine that was loaded several times over,
and the builds had no link-time optimisation. Eight shards are on eight nodes. The counts on wiki-Vote agree with a plain search in Python.

| graph | query | answer | 1 shard | 8 shards |
| --- | --- | --- | --- | --- |
| wiki-Vote, 103,689 edges | `?x :p+ ?x` | 1,300 | 8 (8) | 15 (20) |
| | count `?x :p+ ?y` | 11,947,132 | 11 (10) | 31 (37) |
| | the same with `?x != ?y`, which lists the pairs | 11,945,832 | 207 (133) | 211 (203) |
| Gnutella24, 65,369 edges | count `?x :p+ ?y` | 170,076,196 | 15 (14) | 35 (40) |
| power law, 100,000 edges | count `?x :p+ ?y` | 339,241,111 | 15 (12) | 32 (39) |
| one chain of 100,000 edges | count `?x :p+ ?y` | 5,000,050,000 | 1,082 (736) | 1,098 (1,001) |

A walk up eight levels takes one stage and the one that returns its rows. It costs about as much CPU as before, since as many shards are asked, only now together. The main mix's
disease subtree has two stages fewer on 5 million triples and 4 shards, and took 3.9 and 4.2 ms of CPU where it had taken 5.4 and 4.5.

## What went wrong

- The copies were first charged to the query pool. The simulation checks that queries leave nothing reserved there, and failed on a third of its seeds. Setting a fixed part of that pool aside
  turned some 429s into 422s on a small node. They are now charged to the pool for caches, of which they may take a sixteenth.
- A long chain is the worst case, since no two nodes share a component and each group of origins visits half of it. Its cost grows with the square of its length.

## Left as it is

Edges that do not fit in a quarter of one node's query memory are searched pair by pair, as before, except that the pairs now spill. So `?x :p+ ?x` on tens of millions of edges is still out of reach.
