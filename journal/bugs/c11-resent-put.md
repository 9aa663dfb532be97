# C11: a `PUT` that was sent again with its key was told that it had failed

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** The repeat of a committed `PUT` got a 400 because its JSON-LD context could no longer be fetched. Another got 201 where the first had got 204.

**Cause.** `/store` parsed the document and looked for the graph before anything looked for the key.

**Fix.** For both endpoints, `write_once` in `crates/server/src/idempotency.rs` answers a repeat from the log before any work is done, and asks the log again before any
4xx. One bit of the key's fingerprint keeps whether the first answer was 201. If the body cannot be read for lack of memory or time and the key is known, the answer
is a 504 that names the commit. A request that is turned away at the door (401, 403, or 429 from a node that is out of connections) is not looked up.

**Cost.** The look-up of C8, and one more for a keyed write that is refused.

**Test.** writes: `a_repeat_gets_the_first_answer_whatever_has_changed_since`, which fails on 3cbfda1. The reproduction script showed the bug on 3cbfda1, and now holds.

**Attempts to break it.** A repeat that was over its client's limits got a 429, which says that nothing changed. Its key is now looked up, for at most 2 s, and it gets
the 504 that names the commit (`a_repeat_that_is_over_its_clients_limit_is_not_told_that_nothing_changed`, which fails without that). A node that is out of connections
must refuse at once, so its 429, like a 503, speaks only of that sending.

`PUT`, `POST`, `DELETE` and a `POST` that mints its graph were repeated after the graph had been dropped or filled. Each that had committed got its first status, commit and location.
