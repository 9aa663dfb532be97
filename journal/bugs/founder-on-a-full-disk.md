# A founder whose disk is full from the start counts as one that lost its log (open)

- **Found by** seed 700081 of `the_promises_hold_when_files_cannot_be_read`, on 38fe88ea. It was the only failure among the fresh seeds 700000 to 700199, of which the slower simulations ran a half or a fifth.
- **The case,** since seeds are redrawn: of three founders, one has a full disk. It saves its identity, but neither a layout nor a log. All three are killed and started, and one comes back on an old disk.
- **Shows** as a log that waits at commit 1, and asks for `--replaces-lost-disk`. Nothing is lost.
- **Cause.** `is_log_yet_to_begin` needs the saved layout. Without it the folder looks like one whose `log` was removed.
- **No fix was tried,** and there is no test.
