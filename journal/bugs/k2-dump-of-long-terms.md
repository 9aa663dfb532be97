# K2: a dump of long literals takes a node beyond its budget

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** A dump on 32 threads took a node of 256 MiB to 741 MiB.

**Cause.** A call for terms reserved 1.5 MiB whatever their length, and gave that back before its client had read the answer.

**Fix.** A long term is read only once there is memory for four copies of the longest, and is answered alone. The answer of every
call of a loader goes into a spool before the call's memory is given back. So it waits in reserved memory or on disk, and a client
that does not read is closed like any other.

**Cost.** A small node reads only two long terms at a time, and an answer may go by way of the disk.

**Test.** memory: `the_long_terms_of_a_dump_that_does_not_read_stay_within_the_budget`, which fails on 3cbfda1.
`K2-dump-of-long-terms.py` exited with 1 before, and with 0 now. It now runs with terms of 2.5 MB, since longer ones are refused
(C13).

**Attempts to break it.** Only the reproduction script was run again, on a later build and a busy machine. It held.

Three dumps and a backup, of 64 threads each and paused five times, read 100 MB of terms of 60 kB to 2.5 MiB from a node of 128 MiB. It took 90 MiB and answered queries meanwhile, and the backup was restored into it exactly.
