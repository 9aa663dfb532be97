# Deleters and bulk loads starved a Graph Store write

Status: fixed

Found by: a tester of the fix for [racing writes' statuses](statuses-of-racing-graph-writes.md), on real processes

**How it showed.** While one client deleted single triples of a large graph, 4 of 5 `POST`s of 20,000 triples to it got a 409. So did 3 of 5 `POST`s of 200,000 beside ten bulk loads a second into other graphs.
The graph never got empty, and before that fix all of them went through.

**Cause.** The write's only proof that the graph still existed was the subject and predicate of one triple. Any delete with those ended it, and so did any load. The next try took the same proof.

**Fix.** After a conflict the write also gives the triple's object, and counts the graph's triples: up to 4,096, then 65,536, then about a million. The graph exists if that triple was spared, if fewer different triples
were deleted than were counted, or if any later insert has lasted. A load removes nothing outside the graph that it replaces, and cannot have filled a graph whose name has no id. Inserts that the log has forgotten end no proof.

**Cost.** The leader keeps 32 KiB more, and a try after a conflict runs one more query. A write still runs again if, during the try, a load committed and the graph was an emptied one (the log does not know a load's graphs),
or the log forgot a commit that removed triples from the graph and no insert has lasted. If that happens in every try, the write gets a 409 and changes nothing.
Beside ten loads a second, 2 of 5 `POST`s of 200,000 triples to a graph that had just been emptied still did. None did to a new graph, or to one that existed.

**Tests.** graph_store: `deleters_do_not_starve_a_write_to_a_graph_that_never_gets_empty`, which fails without the fix.
log: `deletes_and_loads_leave_no_doubt_about_a_graph_that_outlasts_them` compares the log's check with a model.

**Attempts to break it.** A tester of this fix replayed 19,487 racing writes in commit order, and found no wrong status. But the fix had brought a new bug. Since a new graph's name was left without an id, a large write to it always had an
unknown term, and so could go stale for ever beside writers of 30 MB of new literals a second: on four cores, 2 of 3 `POST`s of 340,000 triples got a 504 after 8 s. After four stale look-ups the name is now numbered too. In the same setting,
4 of 4 then took 3.4 to 7.7 s. Such a graph counts as an emptied one from then on, as does a new one whose name occurs elsewhere.
The test, node: `a_write_that_keeps_going_stale_leaves_not_even_a_new_graphs_name_unknown`, checks only which terms are numbered, and fails if the name never is.
