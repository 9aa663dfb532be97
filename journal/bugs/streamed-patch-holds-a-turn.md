# A slow mirror held up reverts and the list of commits

Status: fixed

Found by: the independent test of clients. It came with the streaming of `/changes`, and was never released.

**How it showed.** Two mirrors that read a streamed patch at 300 KB/s from a node of 256 MiB made its `/log`, `/changes` and reverts time out.

**Cause.** A stream kept its turn among the readers of history while it waited for its client.

**Fix.** Streams have turns of their own. Giving the turn back during each wait was rejected: the batch and its text, up to 3 MiB, would have had no bound.

**Cost.** Streams may take a further eighth of the memory for queries. They still wait for each other, and half as many run at once.

**Test.** history: `slow_readers_of_streamed_patches_hold_up_no_revert_and_no_list`.
