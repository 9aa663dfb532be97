# R4: a purge left the log of a retired node

**Found by** a tester of history. `logs/4.log` still quoted an erased name.

**Cause.** Each running node emptied only its own log.

**Fix.** It also empties those beside it whose nodes are no members.

**Test.** history: `the_log_of_a_retired_node_is_emptied_too`, which decodes the cluster's whole folder.

**Cost.** None. A machine on which no member runs is not reached.
