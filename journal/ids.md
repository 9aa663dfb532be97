# Term ids

**Problem.** An id must say which shard owns its term, survive the split of that shard, and compress: it is
written eighteen times for each triple.

An id is `tag:4 | counter:48 | bucket:12`. The bucket is a hash of the term, and a shard is a range of buckets.
The counter is dense within one kind and bucket. Numbers, dates and booleans in canonical form are held in the id.

## Where the bucket goes

The first plan had the bucket *above* the counter, so that a sorted list of ids splits by shard without being
dealt out. But then a column of objects, which come from every bucket, spans 60 bits with a hole in the middle.
With the bucket *below*, the ids of one kind are dense over the whole store.

`measure build` on 10 million triples, with the two fields swapped just before the entries are sorted:

| layout | one of 2 shards, B a triple | one of 128 shards |
| --- | --- | --- |
| bucket low | 21.9 | 22.2 |
| bucket high | 53.7 | 49.0 |

That is not the best that the high layout could do. A codec that knew the layout could squeeze the hole out, and
should come close. I did not build it: every read of every value would pay to put the hole back, and the codec
would no longer be about plain integers.

## What it costs

- A shard's own subjects come in clumps, one every 4,096 ids, so sorted columns fit a line less well. From 2
  shards to 128, a PSO entry grows from 2.56 to 3.08 bytes, and a POS entry from 2.39 to 2.92. (The totals above
  hide this, because that small shard happens to own fewer objects than subjects.)
- An exchange must deal a sorted batch out by bucket. Each part stays sorted.
- The dictionary wants a bucket's terms together, so it is keyed by the id rotated by 12 bits.

## What came for nothing

A bulk load numbers each bucket's terms in the order of their text. Buckets are random samples of the terms, so
the same counter means about the same place in the alphabet in all of them, and IRIs of one namespace get one
dense range of ids. A column of papers then needs only the bits to tell papers apart. Terms that are written
later are numbered as they come, and do not get this.
