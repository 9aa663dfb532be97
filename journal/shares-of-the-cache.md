# The caches' shares of their pool

**The problem.** Eleven caches each had a private fraction of the pool, and those added up to 139%. They grow by force and trust the cache of blocks to give way, which cannot give more than all it has.
A review of the code found that. No run has filled them all at once, so no overrun was seen.

**The choice.** [One table](../crates/runtime/src/cache_shares.rs) has them, in 64ths of the pool. The derived structures get what the others leave, so the sum cannot pass the pool, and a test keeps a new entry from squeezing them.

| cache | before | now |
| --- | --- | --- |
| derived structures | 32 | 31 from about 1 GiB, and 17 on a node of 128 MiB |
| verdicts on graphs | 16 | 4 MiB, but at least 2 and at most 16 |
| Bloom filters | 8 | 6 |
| counts, and ids of terms | 8 each | 4 each |
| the other six | 17 | 17 |

Scaling all down alike would have taken over a quarter from the derived structures, which matter most for speed. The verdicts need a number of bytes and not a share: their cache forgets all when it is full, and must hold 100,000 graphs on the smallest node.
Letting each cache ask the pool would waste nothing, but five of them take their room at the start, and cannot give it back.

**What it costs** was not timed, but at 10 billion triples [no node reached the smaller share](tail-on-hubs.md#what-was-not-the-cause). The ids of terms took their eighth at the start, so the blocks gain a sixteenth.
