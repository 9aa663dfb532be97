# `SERVICE SILENT` hid that a sound endpoint refused hexad's own `VALUES`

Status: fixed

Found by: a tester of the clients, with real processes behind nginx.

**How it showed.** 250 sequences of 5,000 letters were joined with a `SERVICE SILENT`. nginx refused the request with a 413, and the query got 200 and 250 rows where 3 are right. The pattern alone, which is all that the standard sends, was answered.

**Cause.** Only a request of more than 256 rows was suspected of having been too large. Fewer rows can be too long, and one value can be refused.

**Fix.** Whenever a request with values fails under `SILENT`, the endpoint is asked again: with a row that joins with nothing, and then for one solution of the pattern alone (`fail_if_caused_by_values` in `crates/exec/src/operator/service.rs`). If it answers either, the query gets a 400.

**Cost.** Two more requests to an endpoint that fails. An endpoint that fails and recovers at once gives a 400 where `SILENT` used to hide it.

**Test.** federation: `silent_does_not_hide_that_an_endpoint_refuses_a_few_long_values`, which fails without the fix.

**Attempts to break it.** Testers of the fix showed, with stand-ins, that either request alone is not enough. One for SPARQL 1.0 refuses the keyword `VALUES`, and another may refuse a pattern that nothing narrows. The test has an endpoint of each kind.
