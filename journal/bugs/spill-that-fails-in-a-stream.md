# A spill that failed after a stream's first rows gave a 503

Status: fixed

Found by: a developer, by reading

**How it showed.** A query with `stream=true` had given its first rows, but they were still in a buffer, so no status had been sent. A spill then failed, and the client got a 503, although every shard was in reach. No answer was wrong.

**Cause.** An attempt that has begun to stream cannot be repeated, so its failure did not pass through the place where [a failed spill becomes a 429](p39-a-node-that-cannot-spill.md).

**Fix.** It now ends with the same 429, which names the node and its disk.

**Cost.** None. An answer whose status has been sent still ends with a broken connection.

**Test.** node: `a_spill_that_fails_after_the_first_rows_of_a_stream_is_no_outage`, which fails without the fix.
