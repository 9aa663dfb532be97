# R10: requests for changes made a revert time out

**Found by** the tester of history, with 64 requests for `/changes?after=0`.

**Cause.** All stood in one queue for the node's turns.

**Fix.** Reverts have a further turn of their own.

**Test.** `a_revert_overtakes_a_flood_of_requests_for_changes`.

**Cost.** Up to 8 MiB more of the query memory.
