# A1: Restarted voters lower their floor, and go on without a write that they had been told of

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Three of a write's four voters restarted on older copies, and heard of the write from the fourth. That one was killed before they had fetched it. Seconds later, queries answered without it.

**The cause.** A later survey may lower a voter's floor, since the log that set it may be lost. That survey could rest on the guess of [A2](a2-start-without-the-last-copy.md), and unlike the first it did not ask the members what they had seen.
An emptied voter also stopped counting as empty at its first entry.

**The fix.** A floor falls only by a survey that every voter answers, or an admitted majority. Every survey without a leader asks all members, and a later commit *or term* stops it even if every voter has answered.
An emptied voter stays a stand-in until it is admitted; its floor is in its hard state, so a restart does not end that.

**The cost.** As for [A2](a2-start-without-the-last-copy.md).

**The test.** log: `restarted_voters_do_not_lower_their_floor_while_the_voter_that_set_it_is_away`. Without the fix the cluster answers, and the test fails. Its reproduction script showed the bug on `3cbfda1`, and holds with the fix.

**Attempts to break it.** With real processes: one old disk and two empty ones among a write's four holders, and the fourth killed 0.2 to 1.4 s into four starts in a row, while an emptied voter restarted too.
The cluster refused each time, and had every write once the fourth was back.
