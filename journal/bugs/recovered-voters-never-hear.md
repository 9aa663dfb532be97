# A recovered cluster could meet later writes, and go on answering without them

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** In simulations that were made to break [an earlier fix](old-nodes-stop-before-they-answer.md). A recovered cluster had taken no write. Old nodes with a later one started, met it, and stopped for good.
It went on answering without that write if:

- its voter was down just then, and they met only a node without a vote;
- other zones had joined it, which the old nodes could not reach, so that only the survivor stopped;
- it had been recovered twice, and a node from between the two recoveries had called before.

**Cause.** What an old node said was never passed on. And a node remembered one caller, preferring that of the later epoch.

**Fix.** A recovered node that hears of such writes tells each voter, and repeats that until the voter has answered. Meanwhile it keeps them in `untold.json`, which outlasts a restart. One that gives way tells every member first.
A node remembers the epoch that called last (`crates/node/src/membership/epochs.rs`).

**What is left.** The word takes a moment. A voter that is running while the node that knows is down or cut off [serves until they meet](recovered-voter-that-is-not-told.md), as behind any cut.

**Cost.** A recovered node stops up to half a second later. An operator who keeps the recovery may have one more file to delete.

**Tests.** replicas: `a_recovered_voter_that_was_down_hears_of_later_writes_from_its_neighbour`, `nodes_that_have_joined_a_recovered_zone_give_way_with_it` and
`a_caller_from_between_two_recoveries_does_not_hide_those_from_before_both`. All fail without the fix.

**Attempts to break it.** A restart of the node that knew broke the first version, which kept nothing on the disk. Somebody else read it for a recovered cluster that stops needlessly, and found none:
word that is passed on is judged like the old node's own, so it stops no cluster that has taken a write.
