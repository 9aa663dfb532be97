# A second voter waited for a silent member, and stopped the log

Status: fixed

**How it showed.** A lone voter gave a vote to a second node while a third member was down. The order timed out, and the log served nothing until the third had started.
Until [L1](bug-l1-refused-write-returns.md) was fixed the order was answered before the second voter took part, which hid this.

**Cause.** Since [B3](bug-b3-old-disks-of-former-voters.md), a voter that starts waits for every member that could have been given a vote, unless a majority of the voters is admitted. Of two voters, the one that asks never is.

**Fix.** Half of the voters are enough, if they are admitted and their logs hold no change of voters (`quorum::are_votes_unmoved`). Votes move only by an entry that a majority has taken, and every majority has one of any half.
At a cold start nobody is admitted, so the wait of B3 is as it was.

**Cost.** None.

**Test.** log: `the_founder_of_a_cluster_that_has_grown_does_not_found_it_again`, which is unchanged.
