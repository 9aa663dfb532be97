# A cache of text

**Problem.** At 133 shards, fetching text is 52 of a query's 205 messages and 18% of its CPU. The same labels and predicates are fetched again and again.

## What was built

Each node has [one cache](../crates/exec/src/worker/texts.rs) from stored ids to their text, with a sixteenth of the cache pool, which blocks lose. Whoever needs text
looks there before asking a shard, and the shard looks there before reading its dictionary.

- **It needs no invalidation.** A recovery reuses ids, but it starts another epoch, as its undoing and a restore do. A process asserts that it stays in one epoch, and
  its handshake keeps out all others. The two caches of ids rest on the same fact. Temporary ids are refused where entries go in.
- **A purge** will have to empty this cache. It must first end the queries that are running, or one could bring the old text back.
- **Eviction** is `quick_cache`'s. In a test, 199,000 terms that are offered once leave all of 60 that were used twice.

## The wrong guess: that a hit is always cheaper than the dictionary

The first version served fetches of any size. It offered only 256 terms of each, and gave up a search after many misses. So we had guarded against misses, and the
trouble was hits. After a few dozen answers of 100,000 rows nearly all their terms were cached, and the query took a third more CPU.

| all paths: 30 queries on six nodes, 10 million triples, both builds at once | no cache | cache for any size |
| --- | --- | --- |
| CPU a query | 46.7 ms | 60.7 ms |
| samples in the dictionary's functions | about 360 | about 40 |
| samples in `Cache::get` | | 1,510 |

We take the cause to be that a hit reads the lock, the table, the entry and the text one after another, and waits for memory at each. The dictionary takes sorted ids, shares
a block among many, and prefetches. With about 1,500 terms in an answer the two were level (381 samples against about 300). So more than 64 terms of one shard now bypass the cache,
which also means that a large answer cannot flush it. The 64 is a cautious choice below that point, and was not searched for.

## What it gains

Messages that the entry node sends for a query, background included, on six nodes with two shards. Three runs of 400 queries each, after 200 to warm up, with constants drawn Zipf from 5,000.

| | without | with |
| --- | --- | --- |
| look-up | 4.6, 4.7, 4.7 | 4.2, 4.2, 4.1 |
| compound star | 5.2, 5.4, 5.4 | 5.0, 4.9, 4.8 |

With two shards there is one request for text to save, and it saves about half. The CPU could not be told from noise ([figures](operators-as-state-machines.md)).

## What remains

- It has not been measured at 133 shards, which is where it should pay. At 40 billion triples only the popular constants' answers and the vocabulary will be in it.
- A table that holds short texts in its slots, and is searched a batch at a time with prefetching, might beat the dictionary for long answers too.
