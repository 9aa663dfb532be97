# O2: a `DELETE` that got a 404 blocked the revert of the real one

**Found by** the recorded check, as commits that belonged to refused requests. A script deleted a graph twice, with two keys. The first deletion could then never be reverted.

**Cause.** A 404 commits its key, so that a late repeat cannot delete a graph that was made since. It committed the clear along with it, and any later clear is a conflict for a revert.

**Fix.** If the graph is seen to be empty, the record has only the key and the check that it still is. It has no author either, so `hexad log` does not list it.

**Test.** `a_delete_that_found_no_graph_is_no_later_write`.

**Cost.** None. A `DROP` of an empty graph succeeds, and still counts as a later write.
