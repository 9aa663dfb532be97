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

## Figures

CPU of all nodes in ms, the median of three rounds of a quarter of a second, without LTO. The first two sizes are two nodes with a shard each on four quiet cores, with the binaries in turn. Every answer had the same bytes as that of 7c73128f.
The last is one shard of 300 million triples whose ids are one in 128, on cores with other work. The new binary also has the other derived structures, which alone give the gains of the fourth compound and the 21st journal.

| | 10M: 7c73128f | now | 100M: 7c73128f | now | a full shard: 7c73128f | now |
| --- | --- | --- | --- | --- | --- | --- |
| papers on the top compound | 3.8 | 1.4 to 1.6; 4.4 before it had its list | 15.0 | 1.4 | 27.5 | 1.0 |
| the same, the fourth compound, which is no hub | 2.3 | 1.8 | 8.3 | 4.1 | 10.5 | 5.6 |
| hub star, the top journal | 6.6 | 7.4, and 5.9 once it no longer tried to walk | 21.1 | 6.1 | 39.7 | 3.3 |
| the same, the fourth journal | 3.3 | 2.8 | 10.6 | 7.7 | 12.5 | 3.6 |
| the same, the 21st | 1.7 | 1.5 | 5.4 | 4.5 | 6.0 | 5.0 |
| the first 20 of a class by IRI | 58 | 0.7 | 546 | 0.8 | 633 | 0.5 |
| the newest ten by date | 4.4 | 0.9 | 37 | 0.8 | 75 | 0.5 |
| the first ten labels | 30 | 0.7 | 329 | 0.7 | | |

One run on shared cores, at a load of over 300, gave 1.4 and 2.2 for the top compound, and 5.9 and 9.5 for the top journal. So the aim of 1.3 times is met on quiet cores, and was missed in that run.
The figures of 1.4 to 1.6 and of 5.9 are from shared cores too. Nothing here was measured under writes.

**What is still linear.** An object that is no hub has up to 131,072 entries, which are shipped and joined as before. A hub with few entries in each shard is scanned, since a walk would be longer: by arithmetic, up to 13,500 entries in a shard of the full size.
So the slowest top-k is now that of the middling compounds. A sieve of their ids, held against the list, would spare their seeks but not their shipping. Not built.

A list is in the order of terms, and a page without `ORDER BY` in that of ids and hashes. So the lists do nothing for the [first pages that time out](every-limit-is-a-page.md#what-still-costs).

## When a list is made

A derived structure is made once it would have saved its own work, and savings are forgotten within a minute. By arithmetic the list of `:year` would then never exist at the full size and 200 queries/s:
only one query in fifty of that class meets a large hub, and those are its p99. So a scan counts eight times, and a large hub's first query has the list made.
To keep that from making useless lists, a task first estimates how far it would have to walk, from the counts of the patterns that test the ids. Before that, every walk for the top journal at 10 million triples was given up.
