# Queries whose work grew with the graph

**Problem.** In [the third run at full size](runs/where-the-time-goes.md), 18% of the slowest queries were disease subtrees, and some of those timed out after a restart.

## A subtree whose top is a hub

The top disease has 5 million trials at 40 billion triples. Its row was sent to every shard by a stage of its own, and the trials were then hashed, addressed and stored, although each was on its own shard already.
[Now](../crates/exec/src/planner/listed_hubs.rs) the row goes with the tasks, and they go straight on to the phases. That is three stages in place of six.

## A census that missed shards

A shard that did not answer within 2 s was left out of a count. With bands the silent shards may have all of a predicate, which then looks empty, and so like the best place to start.
[Such a count](../crates/exec/src/dispatch/census/keeper.rs) now keeps the earlier one, or makes up for the silent shards. This was found by reading, and may be why subtrees timed out after the restart.
