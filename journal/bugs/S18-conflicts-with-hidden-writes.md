# S18: a 409 tells which hidden triple is being written

Status: fixed

Found by: the tester of access.

**How it showed.** An update whose `WHERE` named a triple of a hidden graph got a 409 just while that triple was being written.

**Cause.** The read went to the log, although it can find nothing.

**Fix.** Reads of hidden graphs are left out. Where narrowing `GRAPH ?g` to a token's whole IRIs would take too much room, it now counts as a read of all that those graphs hold, and not of every graph.

**Cost.** None.

**With a prefix,** a read of `GRAPH ?g` still conflicted, since the log knows graphs only by their ids. Narrowing it to the graphs that exist would miss a new one.
From format 16 on, the log answers such a write with the graphs that conflict. The node looks their names up, and if all are hidden, sends the same write again with that list.
That costs a round trip for each new set of them. The test is `with_a_prefix_a_read_of_any_graph_conflicts_only_with_writes_that_it_could_see`.

**Loads and large updates** counted as changes of every graph. The leader now takes their graphs from the list that it gets for `hexad log`. A large update is also answered with the graphs that conflict.
`tests/known_bugs/fixed/S18-conflict-with-a-hidden-load.py` tries each kind of write beside each kind of update, in hidden and in readable graphs.

**What is left.** A doubt still counts as a conflict: writes that the leader no longer has exactly, a load from before its election, and one whose graphs are over 1,024 or were not listed in time. This has no test.

**Test.** access: `writes_to_a_hidden_graph_do_not_conflict_with_a_read_of_it`.
