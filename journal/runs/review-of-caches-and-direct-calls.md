# Looking for wrong answers in the caches, direct calls and new operators

The subject was 873f0205..c45cd775, reviewed by a model that wrote none of it. **No wrong answer, stale read, leak between tokens or breach of the budget was found.**
All runs were of real processes on four shared cores, with a development build of c45cd775. Each ran once, and the scripts were not kept.

## What was run

| trial | result |
| --- | --- |
| 7,626 random queries on nine nodes of 128 MiB with `hub_entries_min=20`, against one node of bca937f. Each text was sent four times with other constants: equal, absent, invalid, relative, prefixed, escaped, and strings that look like IRIs or syntax. They had paths, `OPTIONAL`, `MINUS`, `EXISTS`, `VALUES`, subqueries, aggregates, comments, both kinds of dataset and all four forms | 7,355 equal answers, of which 4,156 had more than one line; 267 refused by both; 4 timeouts (below) |
| 814 of those in three pages, by `LIMIT` and `OFFSET` without an order | the pages made up the whole answer |
| One text twice with `NOW`, `RAND`, `UUID` and `BNODE`; one text under two bases | new values each time, and each base's own IRIs |
| Nine large queries on 600,000 triples, four at a time: a late page, grouped text, a hub behind a constant, a closure | equal to bca937f's; the highest peak was 50 MiB of 128 |
| 10,800 different texts chosen for large plans, parsed on one node of 1 GiB | anonymous memory grew by 3 MiB |
| 45 s on nine nodes with tokens. The leader was paused three times, and then killed and started. Meanwhile 640 updates of three operations wrote computed text, 240 failed after making new terms, and 16 of 19 loads were interrupted or failed | 11,496 reads were fresh and had the right text, and nothing of a failed update was seen |
| In that run, 244 queries whose last byte was sent after a write had been answered | all saw every acknowledged write |
| In that run, a token was revoked after its query had been cached | 401 from all nine nodes at once |

The random queries had three seconds. Two ran out of time on both sides. Two more, which read 400,000 rows or more, did so only on the new one. Sent again without that limit,
those two gave equal answers, in 1.2 and 3.8 s against 0.7 and 2.0 s. The builds, budgets and numbers of shards differ, so that does not compare speeds.

## What was only read

- **The cache of text across a recovery or its undoing.** It rests on a process staying in one epoch, which `set_epoch` asserts.
- **Rounds shared among nodes.** The voter's round starts after the question arrives. The run above made about 1,150 queries a second on average, and sharing begins at 2,000 probes, so it may never have begun.
- **`SERVICE` in a cached plan, the short cut for web IRIs, the changes to merges, and the room for a repair.**

Of the operators, only joins, nesting, the small ones, the driver and the outer part of grouping were read. The changes to connections and to the scheduler were not.

One small race was seen in the code, and not reproduced. A streamed `GET /store` asks whether its graph exists at one snapshot and reads it at another.
If the graph was deleted between them, the answer was already an empty 200 in place of a 404. With a token, the read can now be the earlier one, and the same happens if the graph is created between them.
The triples are still those of one fresh snapshot.
