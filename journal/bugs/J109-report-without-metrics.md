# J109: the benchmark's test failed on a busy machine

Status: fixed

Found by: a run of the tests on a busy machine.

**How it showed.** In `an_honest_store_passes_again_and_again_with_its_record`, the report had no node's metrics.

**Cause.** The test's store computed queries on the one thread that also served `/metrics`, under one lock. Once it was 3 s behind, the benchmark gave up its last reading, and one reading gives no figures.

**Fix.** That store computes on another thread, in the same order, and its metrics take no lock. A real node keeps a thread free too. The test's demands are the same.

**Test.** bench: `the_report_has_the_metrics_of_a_store_that_is_behind_with_its_queries` fails in the same way without the fix.
