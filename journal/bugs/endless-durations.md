# A setting of billions of years made every request fail

Status: fixed

Found by: a tester of the operator's tools, with real processes.

**How it showed.** With `query_time_max=500000000000y`, queries and updates got a 500.

**Cause.** The duration was added to the clock, which overflowed.

**Fix.** A node does not start with a duration of more than 10,000 years, and names the setting (`check_durations` in `crates/hexad/src/config.rs`). It costs nothing.

**Test.** hexad: `a_duration_that_would_overflow_the_clock_is_refused`, which fails without the fix.

**Attempts to break it.** A tester of the fix ran ten settings at 10,000 years without a fault, and found that `hexad query --timeout 1e19` made the command panic in the same way. It now sets no limit of its own for such a timeout
(cut_short: `a_timeout_of_billions_of_years_is_as_good_as_none`, which fails without that).
