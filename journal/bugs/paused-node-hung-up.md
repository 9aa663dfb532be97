# A test paused a node while its launcher ended

- **Found by** CI, once, in `a_node_that_was_away_answers_no_query_until_it_has_purged_itself`.
- **Showed** as `NotFound` for `/proc/PID/task`, just after the node had been sent `SIGSTOP`.
- **Cause.** `hexad cluster up` gives each node a process group. When the launcher ends, that group becomes an orphan, and the kernel sends `SIGHUP` and `SIGCONT` to an orphan that is stopped. The test paused the node at its first answer, which is also when `cluster up` ends. A script that stops a starting node and then ends the launcher killed the node; without the stop, it lived.
- **Fix.** The test starts the node with `--only`, which ends as soon as the node listens. It queries meanwhile, as before, and pauses once both have ended.
- **Checked** by the independent test of backups. It repeated the cause, and found the new test as strict: the launcher ended before the first answer in 8 of 8 runs.
- **Not adopted,** by reading. A session for each node (`setsid`) also gives each its own scheduling group, so `nice hexad cluster up` would no longer yield to other programs. Ignoring `SIGHUP` leaves the `SIGCONT`, so the node would not stay paused. A node that somebody stops during `cluster up` therefore still ends, as if killed, and the next `cluster up` starts it.
- **Cost.** None in the product.
