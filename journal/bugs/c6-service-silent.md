# C6: `SERVICE SILENT` mixed the rows of requests that worked with those of requests that failed

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** An endpoint answered one request and then gave 429. Of 1,000 rows the answer had 747, where the standard allows 10 or 1,000.

**Cause.** `SILENT` was applied to each request of up to 256 rows.

**Fix.** A failed request marks its rows with the endpoint, and the coordinator decides (`crates/exec/src/planner/service.rs`). If the endpoint is an IRI, one failure
leaves every row as it was. If it is a variable, each endpoint is asked again in one request. The coordinator also remembers each outcome, so a `SERVICE` that is
evaluated for several parts of the rows, as in `EXISTS` or graph by graph, fails the query if its outcomes differ.

**Cost.** A few more stages for a silent `SERVICE`, whose answer is now stored before it is used.

**Test.** federation: `silent_does_not_mix_requests_that_worked_with_requests_that_failed`, which fails on 3cbfda1. The reproduction script showed the bug on 3cbfda1, and now holds.

**Attempts to break it.** Ten forms of query (a group, `EXISTS`, `NOT EXISTS`, `OPTIONAL`, `GRAPH ?g`, a subquery with `LIMIT`, `UNION`, paths, a variable endpoint) ran
on three shards against an endpoint that fails after 0, 1 or 2 requests, or never. Each answer was that of all requests working or of all failing.

Fifteen more forms, among them `MINUS`, nested `EXISTS`, aggregates and answers with blank nodes, ran against an endpoint that fails or cuts its answer at the first, a middle or the last request. None gave a mixture.
