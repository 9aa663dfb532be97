# A second zone got its vote by way of a single log

Status: fixed, [from format 16 on](second-zone-stops-an-old-leader.md)

Found by: the operator's simulation, with seed 24.

**How it showed.** Three nodes in one zone got a fourth in another. All disks were unmounted and put back one at a time. After the last, the cluster said that the commits from 20 on were lost on every voter.

**Cause.** That was true. No zone was to have a majority once two voted, so the votes went from 3 + 0 by 2 + 0 and 1 + 0 to 1 + 1. Two nodes discarded their logs before the new voter had one.
For half a second the leader's disk had the only log, and the operator put an older disk in its place just then. Before and after, that does no harm.

**Wrong guesses.** The fixes of cold starts (J1, J7, J11) were suspected, but play no part in it. The simulated operator could have been made to wait longer, but a real disk does not.

**Fix.** The rule is now that no zone may *come* to hold a majority. The votes go by 3 + 1 and 2 + 1 to 1 + 1, and each step waits until every voter has the log.
An acknowledgement counts zones, whoever has the majority, so it is as safe on the way as it was.

**Cost.** None. There are as many steps as before.

**Test.** simulation: `no_disk_has_the_only_log_while_a_second_zone_gets_its_vote`, which strikes after each step. Six of nine seeds failed without the fix.
The placement's model demanded the old way. It now lets the first zone keep its majority through steps that do not strengthen it, and demands that growth never leaves a lone voter.
