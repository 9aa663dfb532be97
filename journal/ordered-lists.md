# A top-k that does not read its hub

**Problem.** "The newest 100 papers on a compound" and "the first 1,000 papers of a journal by IRI" read every candidate, since no index is in the order that they want.
From 10 to 100 million triples they cost three to four times as much, and [at 40 billion](runs/forty-billion.md) their p99 was 0.8 and 2 s. [Earlier work](hubs-at-size.md) made each candidate cheaper, which left that linear.

## Options

| option | |
| --- | --- |
| Walk the POS values of the year from the end | A year that is no hub has its entries on another shard than its papers, and all the newest year's IRIs tie. A prototype took 11.4 ms to 6.3. |
| A rank by text for every id | It makes an IRI cost 5 ns in place of 200, but the intersection is still read. Not built. |
| All of a predicate, sorted by value and text | By arithmetic 70 MB for each predicate in a shard of the full size, and seconds of sorting. Not built. |
| A list for each hub and order | It stops soonest, but each of thousands of hubs would be cold by itself, and it comes close to a cache of answers. |
| **The first entries of a range, in the order wanted** (chosen) | Half of the range, and at most 65,536 entries: 0.6 MB. One pass makes it, in bounded memory. One list of `:year` serves every compound. |

## How it is exact

[A list](../crates/store/src/derived/ordered.rs) only proposes ids. [The walk](../crates/exec/src/operator/top/walk.rs) turns the pipeline's scan into a seek for each, and leaves all else as it was. So deletes, graphs, rights and overlays are decided where they always were.
What remains to be shown is that no id is left out whose row could come before the threshold. Every entry is in the list of the old runs, in that of the young ones, or in a layer that is scanned whole. A list is read until a fence is beyond the threshold.
An entry whose key the shard cannot make, because its text is elsewhere, has the empty key and comes first.

If the list is unlikely to reach far enough, the walk is given up and its rows are thrown away. The first draft went on with a scan that left out the ids already tried; starting again is simpler, and lets the scan be cut into slices.

Each shard decides for itself, so no message or plan has changed, and it works in format 16.

## One threshold

The ranking by numbers, the ranking by text and the top-k each had a shared value of their own. There is now one [`Threshold`](../crates/exec/src/operator/top/mod.rs), and one operator that hands on rows best first, with two judges.
Tasks on different nodes do not share it. At 133 shards that would take a further round trip, or a message for each change, and the quota already gives each task about the threshold that sharing would: 16 rows in place of 100, by arithmetic.

## When a list is made

A derived structure is made once it would have saved its own work, and savings are forgotten within a minute. By arithmetic the list of `:year` would then never exist at the full size and 200 queries/s:
only one query in fifty of that class meets a large hub, and those are its p99. So a scan counts eight times, and a large hub's first query has the list made.
To keep that from making useless lists, a task first estimates how far it would have to walk, from the counts of the patterns that test the ids. Before that, every walk for the top journal at 10 million triples was given up, at a cost of a tenth.
