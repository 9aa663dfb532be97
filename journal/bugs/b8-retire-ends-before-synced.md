# B8: `hexad cluster retire` said that a folder could be deleted before its successor had synced the data

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** With zone c down, a node of zone b was retired under writes and its folder deleted. Then the power failed and zone a was lost. The successor had applied the log but not synced it, and the log had been trimmed.

**The cause.** A drained node left as soon as it had no replica and no vote. A node that lost its vote also deleted its log at once, although that may be all that lets a lagging neighbour be recovered.

**The fix.** The log notes when each node last gave up a replica or its vote. The node leaves only when its zone's [base](b5-zone-that-missed-a-load.md) has passed that commit, and the zone's replicas are asked to flush, so this takes seconds. If the
zone is leaving too, or is not whole, the bases of two other zones will do, or of the only one that stays. `hexad cluster retire` and the 204 of `DELETE /admin/nodes` both wait for the node to leave. A former voter keeps its log until the base has passed the
loss of its vote. A new replica or half takes over only once its mark is cleared, and the log is trimmed no further than the bases of two whole zones.

**What it cost.** A node does not finish retiring while another node of its zone is down, until that one is back or has been replaced.

**The tests.** replicas: `a_retired_nodes_folder_can_be_deleted_as_soon_as_it_has_left`, `a_retiring_voter_stays_and_keeps_its_log_while_a_neighbour_lags`. The reproduction script showed the bug before, and holds now.
It starts one stopped node with another `flush_interval` by a plain `hexad cluster up`, which had come to refuse any difference from the running nodes. That now only warns if nothing but `[settings]` differs and it has nodes
to start (access: `up_starts_a_node_that_is_down_with_other_tuning_but_with_no_other_change`).
The unit test `a_drained_node_stays_until_the_only_replica_has_synced_what_it_had` now gives the review the log's verdict, in place of a replica's status.

**Attempts to break it.** A node was retired over HTTP under large writes, with a zone down and flushes a minute apart. It waited for that zone, and after the 204 its neighbour alone was recovered without `--roll-back`. A cluster was also cut down
from three nodes to one, each folder deleted as the command returned, and the last node killed. It lost nothing.
Two nodes of two zones were retired at once under writes, with flushes an hour apart, and every node was killed as the command returned. Each of the three zones recovered everything alone.
