# A keyed write that had committed was told that it was refused

**Found by** a tester of the fix that [keeps refusals](refusals-are-forgotten.md), which brought it. Three overlapping sendings of one `PUT` got 201, 201 and a 4xx that advised a new key. That would apply the write twice.

**Cause.** A verdict is stored before the key's state is known, and must be, or a later sending could miss it. So a sending that failed because another had committed left one behind. The third found it, and passed it on without asking for the key again.

**Fix.** A kept verdict ends like a fresh refusal: the sendings under way are withdrawn, and the answer follows from the state that this gives. A mere look-up would not do, since the verdict's author may not have withdrawn them yet, and one could commit after the answer.

**Test.** writes: `a_sending_that_fails_because_another_has_committed_gets_no_third_refused`.

**Cost.** One commit for each repeat of a refused request. Another request that is under way with the same key then gets a 503.
