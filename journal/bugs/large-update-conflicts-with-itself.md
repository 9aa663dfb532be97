# After a purge, a large update conflicted with itself at every attempt

**Found by** the tester of the fix for [R6](R6-delete-stores-erased-text.md), which caused it.

**How it showed.** An update with one `UUID()` in both of its templates got a 409 on an idle cluster.

**Cause.** One part of it left the term's deletes out, and another numbered it, which is a conflict. After three conflicts the terms that were left out were numbered, but the next attempt drew another.

**Fix.** From the fourth attempt on, an update numbers every term as it goes.

**Test.** `tests/known_bugs/fixed/R6-large-update-conflicts-with-itself.py`.

**Cost.** Such an update runs up to four times. After three conflicts of any kind, a large update stores erased text again if it names it.

**A remainder,** found by that fix's independent test. An update that took over a fifth of its timeout never reached a fourth attempt. Now one also numbers every term after a conflict that leaves time for fewer than four more.
`tests/known_bugs/alone/R6-slow-update-conflicts-with-itself.py` got a 409 after three attempts, and now commits in the second. It depends on time, so CI does not run it. The cost above now falls on such an update after one conflict.
