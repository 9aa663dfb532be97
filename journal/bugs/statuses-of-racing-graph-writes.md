# Racing Graph Store writes got statuses that fit no order of their commits

Status: fixed

Found by: a tester of the core, on real processes

**How it showed.** Two clients that `PUT` one new graph were both told 201, although the later commit destroyed the other's triples: 89 of 100 pairs. Two that deleted one graph both got 204: 85 of 100.
Likewise, XML that may be an error page could replace a graph that had just been created.

**Cause.** The server asked whether the graph exists in a query of its own, before the update. The log never checked the answer.

**Fix.** Each try of the update looks for one triple of the graph, and tells the log what it saw (`SeenGraph`). The log follows the later commits, and takes the write only if the graph is still certain to hold a triple, or
to be empty. Otherwise the update runs again. To count the whole graph as read would have been simpler, but all writers of one graph would then conflict. The idempotency key remembers the status of the try that committed.

**Cost.** A write has one more field on the wire, so the format's version is 8, and nodes of the two versions refuse each other. Folders are unchanged. The leader keeps 64 KiB more. A write to a named graph runs again if, while it ran,
the graph came or went, or [may have](graph-writes-starved-by-deleters.md). After 40 such tries, or at its deadline, it gets a 409 and changes nothing.

**Left as it was.** A `DELETE` with an `Idempotency-Key` or a condition gets no 404.

**Tests.** graph_store: `racing_writes_to_one_graph_get_the_statuses_of_their_commits` and `xml_that_may_be_an_error_page_does_not_replace_a_graph_that_has_just_come`, which both fail without the log's check.
log: `a_graph_is_never_taken_to_be_as_it_was_seen_unless_it_is` compares that check with a model.

**Attempts to break it.** A tester checked 27,516 writes in commit order, with keys, conditions, kills, pauses and cuts, and found no wrong status; the same script finds 396 on 1b3696b. But [deleters and bulk loads starved a write](graph-writes-starved-by-deleters.md), and the new handshake [let two versions share a cluster](recovery-by-another-version.md).
