# A new bug: text is fetched from many shards, or spelled out, before it is reserved

Status: fixed

Found by: a developer, by reading.

**How it showed.** A filter reads 200 literals of 30 KB in every task. On a node of 128 MiB with 256 shards, that one query took between 104 and 135 MiB, and then got a 429 although the node was otherwise idle.
Six clients that each asked for 40 columns of long numbers took such a node to 113 MiB.

**Cause.** Three things were reserved only once they were there, or never.

- In a fetch of text, each shard could send 32 KiB whatever its part was. With 256 shards that is 8 MiB for each task that waits for its replies.
- A text that was too long for an ordinary fetch was asked for without a limit. This was found by reading, and took a node to 90 MiB.
- Numbers and dates are held in their ids, and become text on the entry node, where they take ten times the room. Nothing counted that.

**Fix.** The shards share one allowance beyond their parts, which is reserved, and is smaller while memory is short (`reserve_slack` in `crates/exec/src/worker/terms.rs`). A long text gets its room first, which is doubled until it fits.
An answer's numbers are reserved, and go out in smaller pieces if there is no room (`crates/exec/src/engine/answer.rs`). The filter now takes about 70 MiB.

**Cost.** A fetch from more than 16 shards is repeated more often if its texts differ much in length, and a task's first long text is read several times. Not timed.

**Tests.** memory: `the_texts_that_many_tasks_fetch_from_many_shards_are_reserved_first` and `numbers_are_reserved_before_they_are_spelled_out`. Both fail on bfb194b.
The first fails there because its query is never answered: the budget itself was broken in only one of some twenty runs, since the node's guard usually stops the query just short of it.

**Attempts to break it.** Only by its author. Stored texts of 30 KB and of 1 MB, and a computed one of 3 MB, were read by every task of 256 shards, for one client and for four. The peak was 82 MiB.
