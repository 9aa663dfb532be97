# Retiring one voter right after another could be refused for want of a third zone

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** Six zones had three voters. One was retired, and as soon as it had left, the next. That was refused with "add a node in a third zone first".

**Cause.** For a moment only two zones had a vote, and the order took that for a cluster with two zones.

**Fix.** The order is refused only if no member that stays, and has not been given up, is in a third zone. The review gives that zone its vote first, as it does when several voters are retired in one order. It costs nothing.

**Test.** replicas: `old_disks_wait_for_zones_that_had_no_vote` failed with seeds 7 and 14 of the first 20, and with seed 0 too once another change had redrawn its schedule. All three pass with the fix.

**Attempts to break it.** With real processes, three of six voters were retired one right after another, and then a whole zone. Nothing was refused or hung, and the rest started cold with every write.
