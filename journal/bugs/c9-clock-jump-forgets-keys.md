# C9: a jump of the leader's clock made a repeated update apply twice

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** The leader's clocks jumped by 15 minutes. An increment that was sent again with its key 2 s after the first committed a second time.

**Cause.** The log's time, by which keys expire, was the leader's monotonic clock.

**Fix.** The log's time (`crates/log/src/voter/clock.rs`) gains one tick's length for each tick that the leader lives through, so a jump adds 50 ms. Against a clock that
runs fast or jumps again and again, each tick must also have passed on a majority of the voters, give or take 0.4 s. If most voters' clocks run fast together, nothing can tell.

**Cost.** Each follower sends the leader five more small messages a second. After pauses and on busy cores keys live longer, and take the voters' memory for longer.

**Test.** log: `a_jump_of_the_leaders_clock_expires_no_key`, which fails with the old clock, and `a_leader_whose_clock_runs_fast_keeps_pace_with_a_majority`. The reproduction script showed the bug on 3cbfda1, and now holds.

**Attempts to break it.** By reading only: nothing but ticks advances the log's time. No fault was found.

The leader's clocks were then made to jump by 1 s every millisecond, by 1 s every 20 ms, and by a minute every 5 ms, each for 150 s on three real nodes. The key held. By reading, a leader whose clock ran fast did gain a step of ten seconds each time
that it was elected, so many elections could have used up a key's life. It now keeps pace with a majority all through its first step, and can gain 0.4 s (log: `a_leader_whose_clock_runs_fast_gains_no_step_by_being_elected`, which fails without that).

By reading, that left the second step: a fast leader ran through it at once, so it still gained ten seconds in each term that lasted as long. It now keeps pace in every step, and the first is no exception
(`a_leader_whose_clock_runs_fast_keeps_pace_with_a_majority`, in which the earlier code is 10 s ahead). The cost is that late reports hold the time back a little more often, so that keys live longer.

That was checked by reading: a lone voter needs no reports, and no step can stall while a majority reports. No fault was found.
That test was later run against the earlier code, and fails there, with 70 s where it demands 61.6.
