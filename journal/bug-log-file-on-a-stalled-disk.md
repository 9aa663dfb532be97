# A node whose own log file blocks stops answering

Status: fixed

**How it showed.** By reading, as a variant of [G2](bug-g2-request-outlives-its-timeout.md), and then in its test. `hexad cluster up` puts a node's log beside its data, so a disk that stalls blocks both. A pipe that nobody reads does the same.

**Cause.** Any thread wrote its own lines to standard error, and the next waited for that one's lock. Even the report that the disk is sick would block.

**Fix.** A thread of its own writes the log (crates/hexad/src/log_writer.rs). Others wait up to 250 ms for their line, and not at all while the log is blocked.

**Cost.** One thread, and two switches of thread for each line. A blocked log keeps 256 KiB of lines, drops the rest, and later says how many.

**Test.** repair: `a_node_answers_while_its_log_file_blocks`, which fails without the fix.

**Attempts to break it.** By reading: the line that counts the dropped ones was not JSON, and now is. A node that exits while its log is blocked loses the lines that were waiting.
