# J57: new addresses were taken two a second

**Found by** the run on 1,000 nodes.

**Cause.** Each node proposed a whole placement, and each that won spoiled all others.

**Fix.** A member that has moved asks the leader, which puts all that wait into one order. If that fails, it proposes by itself as before.

**Test.** `many_new_addresses_are_recorded_by_few_commits`, on 45 simulated nodes. 1,000 were not tried again.

**Cost.** None.
