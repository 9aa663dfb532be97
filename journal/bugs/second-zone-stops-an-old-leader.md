# A second zone that came during a rolling upgrade stopped all writes

Status: fixed

Found by: a tester of [the fix](second-zone-leaves-one-log.md) that brought it.

**How it showed.** A new leader took the votes to 2 + 1, and was killed. A node of 0.2.0 took over. The votes stayed, the new zone got no shards, and every write got a 503.

**Cause.** That version refuses every placement in which one of several voting zones has a majority. The new steps were tied to no format.

**Fix.** They are taken from format 16 on. Before it, the votes go the old way.

**Cost.** Until the upgrade, one disk has the only log for a moment, as in 0.2.0. The alternative was that such a cluster could get no second zone.

**Test.** placement: `in_format_15_no_zone_has_a_majority_beside_the_votes_of_another`.

**An open lead.** The model of orders now demands that no step strengthens a zone's majority. Its 2,000 cases pass, but `PROPTEST_CASES=5000` finds one that does:
at 3 + 1 the new zone's only voter dies, and loses its vote. That is the state from before it got one. Keeping the vote would stop writes until it is back or retired. Real processes show it too, in `new-zone-loses-its-only-vote.py`, which is expected to fail. There, writes get a 503 without the vote as well.
