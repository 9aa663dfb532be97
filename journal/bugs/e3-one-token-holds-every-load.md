# E3: One write token can hold every load slot, which stops backups and takes four times the voters' memory

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

One client opened all 1,024 loads, each with 196 KB of counters in the log's state, and kept them alive. There was one limit for all clients, none on the counters, and none on a load's life.

A token may now have 32 loads open, and confined loads together 256. The counters are bounded by the buckets whose terms are being numbered: sixteen times all buckets for all loads, which is 3 MiB, twelve for confined ones, and four for one token. A load beyond
a limit waits. The bound is the same for every budget, because voters must decide alike, and it is not charged to a pool. The leader aborts a confined load after `confined_load_time_max`, four hours by default. While one holds up a split, other loads and backups may open, which they otherwise may not until a split has ended.

Costs: more than sixteen loads, or four of one token, take turns at numbering their terms. A confined load that needs longer than the setting fails. Until then one can still delay a split, and new hubs.

Tests: `a_client_leaves_room_for_others_and_all_clients_for_administrators`, `a_confined_load_that_holds_up_a_split_holds_up_no_other_load` (log) and `a_confined_load_that_is_kept_alive_ends_all_the_same` (replicas). `a_confined_client_cannot_spoil_the_dictionary` now aborts the loads that it has done with.
The reproduction script exited with 1 before, and exits with 0 now.

**Attempts to break it.** The limits were read, and not attacked again. The 3 MiB of counters were not part of the load under
which [L4](l4-connections-outside-the-budget.md) was tried.
