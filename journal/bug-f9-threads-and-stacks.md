# F9: threads' stacks are not in the budget

Status: fixed

**How it showed.** With `threads = 64`, nested queries took a node of 128 MiB to 174 MiB, and it kept most of that.

**Cause.** A stack's pages stay resident once touched, nobody reserved them, and a configured number of threads was not checked.

**Fix.** `threads` is lowered, with a warning, to one for each 16 MiB of the budget. A query that goes deeper than 512 KiB
reserves the stack that it is measured to use from the query memory, and gives those pages back with `madvise` whenever it pauses.

**Cost.** Many deep queries at once get a 429 on a small node, and a deep query touches its pages again after each pause.

**Test.** memory: `many_threads_that_run_deep_queries_stay_within_the_budget`, which fails on 3cbfda1. `F9-threads-64.py` exited
with 1 before, and with 0 now.
