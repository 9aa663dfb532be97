# The tail of queries on hubs

**Problem.** On 99 machines with 10 billion triples, disease subtrees had a p99 of 0.9 to 5 s, and hub stars one of 0.7 to 1.8 s. [An earlier model](work-at-size.md) gave 10 to 100 ms.

## The model

Three nodes of 3 GiB, with bands that give one all 11 million trials and another all 10 million papers, on two cores each. The generator had those counts of entities, and short first hops, so that a chain brings a shard about its real share of rows.
Eight loads left three or four runs in each ordering. The other classes ran at 50 queries/s beside 6,000 written triples/s, and the three classes on hubs at the rates that one replica sees, with the limits of one shard's quota.

## Subtrees: a wrong plan

I expected columns that were evicted or outdated. Without its column the top disease takes 40 ms, and 140 from a cold disk, so that could not be the cause.
One query after each start took 1.1 to 2.4 s, and its plan showed [a bug in the census](bugs/hub-weighed-with-popular-counts.md). The earlier model had no other queries, whose counts it takes, and one node that took them all.
