# The simulation made up commit numbers

Status: the test was wrong, and is replaced by a stricter one

Found by: CI, in 13 of 300 seeds of `past_snapshots_read_as_they_did_under_faults_and_after_a_recovery`.

**How it showed.** A snapshot that had just been read got a 410.

**Cause.** The test kept positions in the log, and had the node that it was about to ask turn one into a number, before that node had caught up. Since each leader draws its numbers, a node that has not heard of an election gives a number that no client was ever told. The server numbers a commit only once it has the layout that reaches it.

**Fix.** The test keeps the number that came with the answer, as a client does, and sends that to any node. It now also fails if that number reads another commit, or is called unknown. Seeds, faults and limits are the same.

**A wrong guess.** Converting in `past.rs`, after catching up, converted twice, since `read_at` did so too.
