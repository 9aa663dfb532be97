# A few queries are refused although none waits for a second

Status: open; no fix was tried

Found by: the review of loosened tests (J88), in the simulation. It was not tried on real processes.

**How it showed.** A crowd of clients that wait for their answers grew until the first 429. On four seeds, one to nine queries of about 2,000 were refused while the slowest answer took 594 to 829 ms. That breaks P297.

**Cause.** Admission refuses by a forecast, which said 1,114 ms in one such case. Why it is too high was not traced. Each node makes its own from a ninth of the queries, and a burst may put more in flight than its past rate explains.

**Test.** node, `overload.rs`: `no_query_is_refused_until_some_wait_for_a_second` is expected to fail.
