# S18: a 409 tells which hidden triple is being written

Status: fixed

Found by: the tester of access.

**How it showed.** An update whose `WHERE` named a triple of a hidden graph got a 409 just while that triple was being written.

**Cause.** The read went to the log, although it can find nothing.

**Fix.** Reads of hidden graphs are left out. Where narrowing `GRAPH ?g` to a token's whole IRIs would take too much room, it now counts as a read of all that those graphs hold, and not of every graph.

**Cost.** None.

**What is left.** With a prefix, a read of `GRAPH ?g` still conflicts with hidden writes (J37): the log knows graphs only by their ids.

**Test.** access: `writes_to_a_hidden_graph_do_not_conflict_with_a_read_of_it`.
