# R7: a number that had been a hub stayed in the layout after a purge

**Found by** a tester of history, in `log/layout` and `log/voter/base`.

**Cause.** A hub stayed one for ever, and the id of a number is its value.

**Fix.** From format 16 on, inline hubs join the purge's first batch, and so pass the same scan and fences as a term. The erasure lists the hubs that stay, since naming the others would keep them in the log. It goes to every shard, so that none is rolled back to the hub's entries. The log is then trimmed past the last erasure.

**What is left.** The prefix of a band stays. Dropping a band changes the bucket of terms under running queries and writes, each of which would need a fence. That was not built.

**Test.** history: `a_number_that_was_a_hub_is_in_no_file_afterwards_and_can_be_written_again`.

**Cost.** A purge scans the store once if there is such a hub, even if no term is unused.
