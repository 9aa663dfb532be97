# A setting of billions of years made every request fail

Status: fixed

Found by: a tester of the operator's tools, with real processes.

**How it showed.** With `query_time_max=500000000000y`, queries and updates got a 500.

**Cause.** The duration was added to the clock, which overflowed.

**Fix.** A node does not start with a duration of more than 10,000 years, and names the setting (`check_durations` in `crates/hexad/src/config.rs`). It costs nothing.

**Test.** hexad: `a_duration_that_would_overflow_the_clock_is_refused`, which fails without the fix.
