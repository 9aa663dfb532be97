# `SERVICE SILENT` hid that a sound endpoint refused hexad's own `VALUES`

Status: fixed

Found by: a tester of the clients, with real processes behind nginx.

**How it showed.** 250 sequences of 5,000 letters were joined with a `SERVICE SILENT`. nginx refused the request with a 413, and the query got 200 and 250 rows where 3 are right. The pattern alone, which is all that the standard sends, was answered.

**Cause.** Only a request of more than 256 rows was suspected of having been too large. Fewer rows can be too long, and one value can be refused.

**Fix.** Whenever a request with values fails under `SILENT`, the endpoint is asked once more, for one solution of the pattern alone (`fail_if_caused_by_values` in `crates/exec/src/operator/service.rs`). If it answers that, the query gets a 400.

**Cost.** One more request to an endpoint that fails. An endpoint that fails and recovers at once gives a 400 where `SILENT` used to hide it.

**Test.** federation: `silent_does_not_hide_that_an_endpoint_refuses_a_few_long_values`, which fails without the fix.

**Attempts to break it.** At first the second request still had a `VALUES` block. A tester of the fix showed that `SILENT` then hid an endpoint that refuses the keyword itself, as one for SPARQL 1.0 does. The test's endpoint now does that.
