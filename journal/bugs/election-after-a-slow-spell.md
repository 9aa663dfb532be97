# A leader gave way just after all voters had been slow

Status: fixed. A leader can still take late answers for deafness.

Found by: the log's simulation, when other changes had redrawn its seeds.

**How it showed.** `no_election_comes_of_voters_that_are_all_slow_or_of_slow_and_uneven_links` failed at seed 4.

**Cause.** The leader read its own lateness, 9 ms, and then asked the others for theirs over slow links. The slow spell had ended, so one answered 0. By then the leader's own was 0 too, but it compared the old figure, and handed over.

**Wrong guesses.** The syncs of the note's copy, and the borrowing of connections. A build from before both fails 8 of 2,000 seeds, all among the 10 that failed after them.

**Fix.** The leader gives way only if it is still late once it has the answers. That leaves 5 of those 10 seeds, and no new one. No cost was found.

**What is left.** In seeds 432, 663, 690, 849 and 1083 the leader hears no other zone for a little over its lease of 200 or 250 ms, and [takes itself for deaf](../elections.md#a-leader-that-is-heard-but-cannot-be-called). That is the known cost of that lease. A longer one would lengthen the outage when it is deaf, and was not tried.

**Tests.** log: the one above, unchanged. `no_election_comes_of_answers_that_are_late_once` is expected to fail.
