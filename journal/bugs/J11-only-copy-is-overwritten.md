# The only copy of another history's write was overwritten

Status: fixed

Found by: reading; the tester of the journal reproduced it.

**How it showed.** A follower was killed as it synced an acknowledged write. The cluster went on from old copies of all disks. When the follower got its newer disk back, it joined, and replaced the entry.

**Cause.** A folder is judged by the commits that it knows of, and this one never heard that its last entry was one.

**Fix.** Such entries are copied to `overruled/` first, whether other entries or a Raft snapshot replace them, or the log goes with the vote.
Doing that after every lost election would hold up most purges. Another history takes a cold start, which skips up to 2³² terms. So entries are kept only if the term that replaces them is over 4,096 away, which misses two cases in a million.

**Cost.** What is kept holds up a purge until the operator deletes it.

**Test.** The log's storage: `entries_that_are_replaced_across_a_cold_start_are_kept`.
