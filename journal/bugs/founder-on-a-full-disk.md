# A founder whose disk was full from the start counted as one that had lost its log

- **Found by** seed 700081 of `the_promises_hold_when_files_cannot_be_read`, on 38fe88ea. It was the only failure among the fresh seeds 700000 to 700199, of which the slower simulations ran a half or a fifth.
- **The case,** since seeds are redrawn: of three founders, one has a full disk. It saves its identity, but neither a layout nor a log. All three are killed and started, and one comes back on an old disk.
- **Shows** as a log that waits at commit 1, and asks for `--replaces-lost-disk`. Nothing is lost.
- **Cause.** Each further try to start the voter asked whether its log had gone, even if no try had begun one. Only a saved layout could say no. The node then marked its folder as soon as it had room.
- **Fix.** A voter does not ask until one of its tries has found a log, or begun one. Its later tries are then no different from a first that came late. The start of the node makes its own check, as before.
- **What is left,** by reading: a founder that saves that it has joined, and is killed before its next try begins a log, still looks like one whose log was removed. Nothing is lost.
- **Cost.** None.
- **Test.** replicas: `a_founder_that_had_no_room_to_begin_a_log_has_lost_none`, which fails without the fix. The seed itself has been redrawn.
