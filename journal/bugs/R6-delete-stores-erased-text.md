# R6: a `DELETE DATA` stored erased text again

**Found by** a tester of history. A delete that changed nothing put the name back into every node's files.

**Cause.** The log numbered every term of a write, also those of its deletes, clears and reads.

**Fix.** After a purge, and from format 16 on, it numbers only what is inserted. The leader decides, since a node cannot know that a term is still unknown at the commit. The other terms get a temporary id from their hash, so conflicts are as before.

**What is left.** Where tokens are limited to graphs, the names of graphs are still stored, or [S20](S20-drops-in-the-log.md) would return. Large updates, and those that read their own changes, number their terms beforehand. A tombstone holds its number or date.

**Test.** history: `requests_that_only_delete_or_read_erased_text_do_not_store_it_again`.

**Cost.** `hexad log` does not name an unknown graph that such a commit has left as it was. A limited token that is added later can tell from that that the name was not stored then.
