# A few queries are refused although none waits for a second

Status: open; one fix was tried

Found by: the review of loosened tests (J88), in the simulation. It was not tried on real processes.

**How it showed.** A crowd of clients that wait for their answers grew until the first 429. On four seeds, one to nine queries of about 2,000 were refused while the slowest answer took 594 to 829 ms. That breaks P297.

**Cause.** Admission refuses by a forecast: the queries in flight, over the rate at which they have lately ended. In one traced case that was 1,004 to 1,092 ms, while the measured waits were under 220 ms and the slowest answer took 832.
The rate came from some thirty queries, and from a time when look-ups shared the cores. Refusals began as soon as this rough figure passed a second.

**What was tried.** Refusals are spread from 1 to 1.5 times the limit. [A variant](../variants/margin-for-the-first-refusal.patch) had the first wait for the upper end. On two seeds the slowest answers then took 1.7 and 1.9 s, which is near the 2 s that an overload may cost.
The third still refused five queries at 973 ms. So the forecast's error is wider than the room between the two promises, and it needs a better forecast, not a margin.

**Test.** node, `overload.rs`: `no_query_is_refused_until_some_wait_for_a_second` is expected to fail.
