# F8: the list of FROM graphs is copied for each triple pattern

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** 20,000 graphs and 1,250 patterns took a node of 128 MiB to 428 MiB.

**Cause.** Every `Match` had its own copy of the list.

**Fix.** The two lists are in the attempt's header, and a `Match` names one. A task reserves the copy that came to it over the
network, and each nested `GRAPH ?g` the list that it goes through.

**Cost.** The lists travel with every stage, even one that matches nothing. The header's encoding has changed.

**Test.** memory: `the_graphs_of_a_query_are_not_copied_for_every_pattern`, which fails on 3cbfda1. `F8-from-copies.py` exited
with 1 before, and with 0 now.

**Attempts to break it.** Four clients sent 8,000 `FROM NAMED` with 40 nested `GRAPH ?g`, and 8,000 `USING` with a `UNION` of 400
arms. The peak was 46 MiB.

Long expressions were still copied for every task. That is [fixed](long-expressions-in-many-tasks.md), and the lists are now reserved with the rest of a task's message.
