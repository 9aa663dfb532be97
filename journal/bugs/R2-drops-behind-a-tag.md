# R2: with a tag and many drops, one PUT stops every shard

Status: fixed

Found by: the tester of history and purges.

**How it showed.** After a tag, drops up to the 429, three splits and a change of leader, one `PUT` was taken and no query was answered again.

**Cause.** A replica whose node had too many clears waited to forget some before it applied another. Those that a tag holds are never forgotten. And a new leader let in 256 before any member had reported.

**Fix.** The wait leaves out the clears that tags hold. While there is a tag, a new leader lets in none before the reports.

**Cost.** With a tag, a `PUT` or `DROP` just after an election waits for those reports.

**What is left.** A split still doubles the memory of the clears that a tag holds, and does not ask for room.

**Test.** node: `no_replica_waits_to_forget_the_clears_that_a_tag_holds`.
