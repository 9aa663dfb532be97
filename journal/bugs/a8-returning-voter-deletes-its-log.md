# A8: A voter that returns with the only copy of a write deletes it, if the log has been trimmed meanwhile

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** The cluster went on without a write, and trimmed its log. The voter that held the write returned, took the leader's Raft snapshot, removed its segments, and was ready without a word.

**The cause.** Only entries were checked for a commit that contradicts the voter's own. A snapshot was taken unchecked, and held no earlier terms to check by.

**The fix.** The cluster no longer goes on without that voter ([A2](a2-start-without-the-last-copy.md)). It still does if *all* of a write's disks are rolled back. A newer disk that is put back then is recognised by its
terms ([B4](b4-two-histories-mix.md)), also if it has lost its vote. Its node stops before it is sent anything. A snapshot is checked against the node's history too, before Raft sees it.

**The cost,** and the one case that cannot be recognised, are those of B4.

**The test.** log: `a_voter_whose_commits_the_others_went_on_without_stops_and_keeps_them`, before and after a trim. It fails with A2's fix alone. The reproduction script showed the bug on `3cbfda1`, and holds with the fix, though by A2's part of it alone.

**Attempts to break it.** See [B4](b4-two-histories-mix.md). In each case the returning folder kept its copy of the write.
