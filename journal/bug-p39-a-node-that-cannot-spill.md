# P39: a node that cannot spill gives a 503, although every shard is in reach

Status: tried

**How it shows.** One of three nodes fails its writes, and is asked for a sort that does not fit in memory. It answers 503, "no shard can be reached through node 1: it cannot spill". But it does reach the shard:
queries that need no file there get a 200 from it, and the other nodes answer this one. No answer is wrong, and nothing changes. `bfb194b` did the same.

**Cause.** `Budget::cannot_spill` reports the node as unreachable, so that another replica is tried. The node that was asked cannot be avoided, and `routing.rs` then blames the shards.

**What was tried.** Only the like 503 [for an answer that cannot be spooled](bug-a-bad-disk-blames-the-query.md) was made a 429. No fix for this one has been tried.

**What is left to try.** The same status for a spill. If no replica of a shard can spill, the query gets a 503 too, which at least names that shard. By reading, so does a request whose spooled body cannot be read back.

**Test.** `tests/known_bugs/P39-the-asked-node-cannot-spill.py`, which is expected to fail.
