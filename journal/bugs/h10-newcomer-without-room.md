# H10: a newcomer without room had every shard split again and again

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** A node with 40 kB free joined. One shard became 26 within a minute, and a backup waited throughout.

**Cause.** A shard was split whenever an empty newcomer had got none, for whatever reason, and the next split began in the review that ended the last.

**Fix.** A shard is split for a newcomer only if it is all that its node holds, and a half would fit. No split begins in the review that ends the last one. `hexad cluster split` is refused with a 503 while a zone that it needs does not answer.

**Cost.** One more review between two splits.

**Tests.** node: `a_newcomer_without_room_has_no_shard_split`, `no_split_begins_in_the_review_that_ends_the_last`; replicas: `a_split_is_refused_beside_a_zone_that_is_down`. The reproduction script showed the bug before, and holds now.

**Attempts to break it.** Only ordinary use was tried: two splits that were ordered while loads ran without pause both ended, and failed no load.
A newcomer seemed to have room, but failed every write of 2,000 bytes to a replica. One shard was split, once, and four backups over 40 s each took at most 2 s.

Three such newcomers at once had one shard split, once. But they were given votes, which stopped all writes. That is [fixed](votes-for-nearly-full-disks.md).
