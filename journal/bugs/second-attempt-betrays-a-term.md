# A large update's second attempt told a limited token that no graph has a term

**Found by** the tester of the fix for [R6](R6-delete-stores-erased-text.md), which caused it.

**How it showed.** After a purge, a large update deleted a guess in its own graph, and then inserted it. It called its `SERVICE` once if a hidden graph had that term, and otherwise twice.

**Cause.** The deletes of an unknown term were left out. Once the term had an id, the update had to run again.

**Fix.** For a client that cannot read all graphs, that part of R6's fix is undone: its large updates number every term.
To overlook the terms that the update itself has numbered would lose a delete, since another write may use them before the commit. And the token could insert its guess in a second request.

**Test.** `tests/known_bugs/fixed/R6-second-attempt-betrays-a-term.py`.

**Cost.** Such a client's large update stores erased text again if it names it. `tests/known_bugs/R6-limited-delete-stores-erased-text.py` is expected to fail. To have both, the deletes that are left out would have to wait on disk with their text, and be staged later without a new attempt.

**Ended** from format 17 on, in about that way: see [R6's fourth design](R6-delete-stores-erased-text.md#the-fourth-design-built). Both scripts now hold.
