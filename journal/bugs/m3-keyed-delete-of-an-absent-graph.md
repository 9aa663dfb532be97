# M3: a keyed `DELETE` of an absent graph got a 204

Status: fixed

Found by: the review of bca937f that drew up the list of bugs.

**How it showed.** `DELETE /store?graph=urn:gnees` got a 404, but with an `Idempotency-Key` a 204. A careful client was told that it had deleted a graph whose name it had mistyped.

**Cause.** The check was left out for keyed requests, so that the repeat of a successful `DELETE` would not get a 404. It was also left out under a condition, so `If-None-Match: *` got a 204 too.

| option | verdict |
| --- | --- |
| refuse with 404 and record nothing | A repeat that arrives after somebody has made the graph would delete it, although its client was told 404. |
| store a status with each key | It changes the log's format for one bit. |
| commit the key, with the bit that already gives a `PUT` its 201 | Chosen. The bit now means "the graph was absent", and the method, which is in the fingerprint, says whether that is 201 or 404. No stored byte changes. |

**Cost.** Such a 404 takes a commit, which changes no triple. A keyed `DELETE` now looks for one triple first, as an unkeyed one always did. Neither was timed.

**Test.** graph_store: `deleting_a_graph_that_does_not_exist_gets_a_404_and_so_does_its_repeat`. It repeats the request after the graph has been made and every node killed, and sends one key to three nodes at once.

**Attempts to break it.** On six processes: the keyed 404 repeated on another node after the graph had been made, a keyed 204 repeated after the graph had gone, a graph named by its path, and `If-Match: *` (412). All held.
