# A4: After a repeated `hexad cluster resume`, a node refuses to start, taking two resumptions for rivals

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** The command was cut short and given again. A node then stopped, and advised moving one group's folders aside, although there was only one history.

**The cause.** Two resumptions counted as rivals unless a node that answered at that moment had recorded both.

**The fix, its cost and its test** are those of [A3](a3-interrupted-resume.md): there are no resumptions any more. Its reproduction script showed the bug on `3cbfda1`, and holds with the fix.

**Attempts to break it.** By reading only. The command and its endpoint are gone, and `quorum.rs` has no case left in which half of the voters count alone.
