# F9: threads' stacks are not in the budget

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** With `threads = 64`, nested queries took a node of 128 MiB to 174 MiB, and it kept most of that. Chains of
1,150 `OPTIONAL`s did the same with 8 threads: planning one takes 4 MiB of stack, on any of the threads for blocking work.

**Cause.** A stack's pages stay resident once touched, nobody reserved them, and a configured number of threads was not checked.

**Fix.** `threads` is lowered, with a warning, to one for each 16 MiB of the budget. A thread gives back the pages below its first
512 KiB with `madvise` after any piece of work that took 100 µs or more. While they are in use they are reserved: the parser
counts 4 KiB for each level of a tree beyond 128, and the coordinator what it is measured to use.

**Cost.** Many deep queries at once get a 429 on a small node, and a deep query touches its pages again after each pause. Every
poll of a task reads the clock twice, and a long one makes a system call. Not timed.

**Test.** memory: `many_threads_that_run_deep_queries_stay_within_the_budget` and
`many_threads_that_plan_long_chains_stay_within_the_budget`, which fail on 3cbfda1. `F9-threads-64.py` exited with 1 before, and
with 0 now.

**Attempts to break it.** A node of 128 MiB ran sorts, groups, deep queries and the largest updates together on a busy machine. It
held, until every call to the disk began to hand its thread's tasks over (G2). The thread then took them back before the new one
had started, and the next call started another: 300 threads, and 477 MiB. A task now waits until the thread that it asked for has
begun, and the same load gave 33 threads and 107 MiB. That costs a wait for a thread in each poll that calls the disk. The test is
runtime: `brief_calls_to_the_disk_start_few_threads_although_threads_are_slow_to_start`. The `madvise` was read and is sound: only
threads with a stack of 16 MiB note their top, the range begins 512 KiB above the stack's end and ends 64 KiB below the live
frame, both ends are aligned, and a paused task keeps nothing on the stack.

Later, 32 clients with nested `OPTIONAL`s, paths and functions took three nodes of 128 MiB to 88 MiB at most.
