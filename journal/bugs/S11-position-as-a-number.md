# A failed `explain=analyze` named a position in the log

Status: fixed

Found by: a tester of access.

**How it showed.** Its 504 had `"commit": 5`, and `at=5` got a 400.

**Cause.** A position and a number were both `u64`.

**Fix.** `CommitNumber` is a type, which only the timeline converts. That turned up two more: the 422 for a key that another request had just taken named a position, and a backup asked for a layout by a number.

**Cost.** None.

**Test.** history: `an_analysis_that_runs_out_of_time_names_a_commit`.
