# A node whose own log file blocks stops answering

Status: fixed

Found by: a developer, by reading.

**How it showed.** By reading, as a variant of [G2](g2-request-outlives-its-timeout.md), and then in its test. `hexad cluster up` puts a node's log beside its data, so a disk that stalls blocks both. A pipe that nobody reads does the same.

**Cause.** Any thread wrote its own lines to standard error, and the next waited for that one's lock. Even the report that the disk is sick would block.

**Fix.** A thread of its own writes the log (crates/hexad/src/log_writer.rs). Others wait up to 250 ms for their line, and not at all while the log is blocked.

**Cost.** One thread, and two switches of thread for each line. A blocked log keeps 256 KiB of lines, drops the rest, and later says how many.

**Test.** repair: `a_node_answers_while_its_log_file_blocks`, which fails without the fix.

**Attempts to break it.** By reading: the line that counts the dropped ones was not JSON, and now is.

A node that stopped while its log was blocked lost the lines that were waiting. One that stopped with an error never ended: it printed the error itself, behind the blocked thread, and kept its folder locked.
The last words now go through the same thread, and the process waits up to 3 s for it. A log that stays blocked for longer still loses them, since the only other choice is not to end.
The tests are in repair: `a_node_that_stops_writes_its_waiting_lines_and_counts_those_that_it_dropped`, which also reads the count of dropped lines as JSON, and `a_node_that_fails_ends_although_it_cannot_say_why`. Both fail without the change.
