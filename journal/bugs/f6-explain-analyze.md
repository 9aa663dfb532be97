# F6: explain=analyze keeps a record of every stage

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** A query of 277 bytes took a node of 128 MiB to 200 MiB in 20 s.

**Cause.** The trace had an unreserved entry for each stage, and a task one for each message. The explanation was copied, and kept
whole for its client.

**Fix.** The first 1,000 stages, or 2 MiB of them, are listed and reserved, and the rest are added up in one entry. Long names and
very long lists of steps are shortened. Traffic is added up by node as it happens. The steps of `explain=plan` are reserved too,
and an explanation waits for its client in a spool.

**Cost.** Later stages are not shown one by one. A task's report has a new field.

**Test.** memory: `an_analysis_lists_the_first_stages_and_adds_up_the_rest`, which fails on 3cbfda1. `F6-explain-analyze.py`
exited with 1 before, and with 0 now.

**Attempts to break it.** Four clients analysed a path with a `UNION` in each round, along a chain of 60,000 edges, until their 15
s were up. The peak was 29 MiB.

Later, analyses of nested graphs with `NOT EXISTS`, and of a path with IRIs of 50 KB, stayed at 30 MiB.
