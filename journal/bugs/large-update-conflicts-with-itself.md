# After a purge, a large update conflicted with itself at every attempt

**Found by** the tester of the fix for [R6](R6-delete-stores-erased-text.md), which caused it.

**How it showed.** An update with one `UUID()` in both of its templates got a 409 on an idle cluster.

**Cause.** One part of it left the term's deletes out, and another numbered it, which is a conflict. After three conflicts the terms that were left out were numbered, but the next attempt drew another.

**Fix.** From the fourth attempt on, an update numbers every term as it goes.

**Test.** `tests/known_bugs/fixed/R6-large-update-conflicts-with-itself.py`.

**Cost.** Such an update runs up to four times. After three conflicts of any kind, a large update stores erased text again if it names it.

**Still open,** found by that fix's independent test. An update that takes over a fifth of its timeout never reaches a fourth attempt.
`tests/known_bugs/alone/R6-slow-update-conflicts-with-itself.py` shows it. It depends on time, so CI does not run it.

**Tried and undone** (7300cb16): numbering every term after a conflict that leaves time for fewer than four more attempts. That test passed.
But such an update then stored erased text again after one conflict, which is worse than a 409. And the independent test of the guards still got the 409 from an update that took 16 of its 40 s, which has no second attempt.

**Ended** by [R6's fourth design](R6-delete-stores-erased-text.md#the-fourth-design-built). An update looks its absent terms up before it sorts, so its own inserts cost no attempt. The slow script is now in `tests/known_bugs/fixed`.
