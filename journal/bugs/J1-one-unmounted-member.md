# Old voters went on beside one unmounted member

Status: fixed

Found by: a known issue, which the tester of the journal reproduced.

**How it showed.** Every disk was an old copy, but for that of one member without a vote, which failed to mount. The cluster served without 20 of 23 writes, and gave their numbers again.

**Cause.** The roll call let an empty member in if [enough others spoke for it](unmounted-members-beside-old-voters.md). Those can all be old copies.

**Fix.** The exceptions are gone: at a cold start each empty member needs `--replaces-lost-disk`. Nodes that a recovery gave up are no members, and need none.

The exception had hidden another fault, which seed 19 of the operator's simulation then showed. A new node that a peer had introduced did not note that its folder replaces no other, so a cold start just afterwards
asked for the flag without cause. It now does.

**Cost.** P120 has changed. A disk that is replaced while the whole cluster is down now always takes the flag.

**Test.** `old_voters_wait_for_the_unmounted_disks_of_the_members_that_know_better`, which was expected to fail.
