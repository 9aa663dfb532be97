# An idle cluster reported a failing job

**Found** after [R11](R11-background-work-ends-unseen.md)'s fix. Without writes, the leader warned of "ageing the history", and `hexad_failing_jobs` was 1.

**Cause.** The log refuses to raise the floor if there is nothing to do, and that counted as a failure.

**Fix** (b3e331a0). It counts as a success.

**Test.** history: `an_idle_history_is_no_failing_job`.

**Cost.** None.
