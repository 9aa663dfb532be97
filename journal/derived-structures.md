# Derived structures that exist in a shard of the full size

**Problem.** By reading, [adjacency lists](adjacency-lists.md) and [class bitmaps](chains.md) switched themselves off in a shard that has 300 million triples and owns one id in 133.
They are now [one kind of structure](../crates/store/src/derived/mod.rs), with one budget and one rule for when it holds.
