# J61: cached plans, and what elections leave

**Found by** the developers, by reading. No breach was seen.

**Cause.** A cached plan weighs what its parser reserved. Each election adds a Raft term to the log's state and a jump to the timeline, about 50 bytes.

**Fix.** Only plans of `DESCRIBE` were measured to be larger, by up to 4 KB, or 2.6 times. They now weigh that much more. None for elections: an old disk is judged by the old terms, and `hexad log` needs the jumps for the numbers of old commits.

**Test.** `no_plan_takes_more_memory_than_it_weighs` counts the allocations of sixteen shapes of query.

`J61-elections-grow-the-logs-state.py` is expected to fail. Each restart of a lone node added 94 to 96 bytes to its stored state, beyond what the same writes add without restarts. A purge does not remove them.
