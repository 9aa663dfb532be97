# The audit lost records (AC11, AC12, AC5, AC17, KN21)

**Found by** the independent test of access and the audit. The single copy was known.

| how it showed | cause | fix |
| --- | --- | --- |
| A date a year ahead, for 12 s, removed all files but the newest. | Files were removed by the node's clock. | A file's age is its node's running time since it last changed. No date is asked. |
| With syncs of 100 ms and long records, 2 of 30 committed inserts had no record. | A record was dropped once 1 MiB waited. | None is dropped. New requests wait for a backlog before they begin. |
| A tag that was deleted on a full volume had no record. | A batch that failed was thrown away. | It waits in memory for the next try. The voters are told, so a crash meanwhile shows as a gap. Beyond 4 MiB, a mark counts the administrative requests that found no room. |
| A clean stop lost 798 of 1,000 refusals. | Nothing wrote the counts. `cluster down` sends SIGINT, which did not even drain. | Both signals end the open requests, record them and the counts, and mark the stop. |
| A lost disk lost its records. | There was one copy. | Each file is copied to a second zone, and copied again after a loss or a retirement. |

[The design](../audit-kept-like-data.md) has the options and the costs.

**Tests.** `tests/tests/audit/keeping.rs`, each of whose tests fails on 14e1b461, and `crates/server/src/audit/simulation.rs`.
