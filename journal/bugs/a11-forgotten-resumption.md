# A11: The half that a `hexad cluster resume` left behind gets a majority from one zone's old disks

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Half of the voters were resumed and took a write. Later all but one started, with one zone on older copies, and answered without it.

**The cause.** Only the resumed disks recorded the resumption, and a start did not wait for all of them.

**The fix and its cost** are those of [A2](a2-start-without-the-last-copy.md) and [A3](a3-interrupted-resume.md). Either is enough.

**The test.** replicas: `emptied_voters_do_not_give_a_majority_to_the_half_that_was_left_behind`. Without the fix only the error's advice fails, since a test cannot give a command that is gone. Its reproduction script showed the bug on `3cbfda1`, and holds with the fix.

**Attempts to break it.** By reading only. Without the command, this is the case of [A2](a2-start-without-the-last-copy.md), whose attempts failed.
