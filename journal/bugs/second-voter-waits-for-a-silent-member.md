# A second voter waited for a silent member, and stopped the log

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** A lone voter gave a vote to a second node while a third member was down. The order timed out, and the log served nothing until the third had started.
Until [L1](l1-refused-write-returns.md) was fixed the order was answered before the second voter took part, which hid this.

**Cause.** Since [B3](b3-old-disks-of-former-voters.md), a voter that starts waits for every member that could have been given a vote, unless a majority of the voters is admitted. Of two voters, the one that asks never is.

**Fix.** Half of the voters are enough, if they are admitted and their logs hold no change of voters (`quorum::are_votes_unmoved`). Votes move only by an entry that a majority has taken, and every majority has one of any half.
At a cold start nobody is admitted, so the wait of B3 is as it was.

That holds only for a process that a quorum has already answered, as one has before it is given a vote. At first it held for any, which [gave old answers](replaced-half-and-old-copies.md).

**Cost.** None.

**Test.** log: `the_founder_of_a_cluster_that_has_grown_does_not_found_it_again`, which is unchanged. replicas: `a_member_that_dies_before_the_second_vote_is_given_does_not_stop_the_log`,
in which the leader gives the vote by itself, as after every recovery. It fails without the fix.

**Attempts to break it.** One succeeded, as said above. A voter that took a change and never heard that it was committed is no witness, and no leader can overwrite that entry while the other half abstains.
With an odd number of voters, half is a majority, so nothing has changed for them. The scripts of A6, A7 and B3 still hold.
