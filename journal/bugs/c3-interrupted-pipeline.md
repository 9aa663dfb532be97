# C3: Ctrl-C on a pipeline could commit the part that was read

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Ctrl-C on `producer | hexad load --replace -` replaced 1,000 triples by 10, with exit status 0.

**Cause.** The signal ended the producer, and so the input. The load learnt of its own signal from an asynchronous task, which could run after the commit.

**Fix.** SIGINT and SIGTERM are blocked in every thread from the start, and have no handler. The load asks the kernel whether one is pending when its input has ended,
and again just before it commits. A group is signalled one process at a time, so after a pipe it first waits 200 ms.

**Cost.** A load from a pipe takes 200 ms longer.

**Test.** `a_load_that_meets_a_signal_and_the_end_of_its_input_at_once_commits_nothing` in tests/tests/cut_short.rs. The race is rarely lost on several cores, so the test also checks that there is no handler. The reproduction script exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** `hexad update` had the same cause: it sent what it had read from a pipe at once, and `DROP GRAPH g ;` is a whole update. It now waits the same
200 ms after a stream, in which the signal ends it (cut_short: `an_update_from_a_pipe_leaves_time_for_the_signal_that_may_have_ended_it`, which fails without the wait).
`hexad query` changes nothing, and does not wait.
