# An election came too early for three tests of refusals

**Found by** the `replicas` suite. On seed 1, the three tests `refusals::…_is_not_recovered` saw the request commit that was meant to be refused.

**Cause.** The tests, not the system. `Scene::overrule` cuts the leader from its followers, and isolates the entry node 200 ms later. But a follower stands 200 to 250 ms after the last heartbeat,
which may be 50 ms older than the cut. If it wins in time, the entry node sends it the request, which rightly commits before its rival has begun.
Of seeds 0 to 23, the test of a conflict failed on 1, 6, 12 and 19: exactly those on which the entry node knew of a new term after the 200 ms.
The timing of elections has not changed. Which commit moved seed 1 among those was not looked for.

**Fix.** For those 200 ms the two followers cannot reach each other either. Waits, seeds, requests and assertions are as they were, including the one that the request reached the old leader's log.
The five tests that use the scene pass on seeds 0 to 39.
