# The audit went by a request's status (AC14, AC3, AC2, AC6, AC10)

**Found by** the independent test of access and the audit.

**How it showed.** After 210 refusals, a query whose 400 quoted 317 donors' names was only counted. So were 30 of 59 inserts that committed after their client had hung up.
An update with a status from 400 had no graphs. A plan estimated the triples of graphs that its record lacked, and no record of a load had its commit.

**Cause.** `Open::close` took every status from 400 to mean that nothing was read or written.

**Fix.** The status is no longer asked. `guard::admit` notes that it has let a request in. Such a request has a record of its own, with all the graphs that its client may read unless a handler has said better, and its answer waits for that record even if it is an error.
Only what the guard turns away is counted. That has reached no snapshot and appends nothing; at most its token and its own idempotency key were looked up.
A handler's notes of graphs now add up, so a second note cannot hide the first. A plan notes all graphs. A loader's call says in its type which commit it read or made, and the one function that answers calls sets `Hexad-Commit` from that.

**Not chosen.** To note a request only where it takes a snapshot or appends would let syntax errors be counted too. But a path that forgot the note would go unrecorded, and there are many paths.

**Cost.** Each malformed query of a client that may query has a record. [Its allowance](LM8-one-reader-fills-the-disk.md) bounds those.

**Tests.** `tests/tests/audit/deeds.rs`, and the case of `explain` in `each_route_that_gives_data_leaves_a_record_with_its_graphs`. Each fails on 14e1b461.
