# A recovery could not always prove that it had found all terms of lost dictionary runs

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

The inventory no longer lists ids, as it does here. A run is now [known by its commits](lost-dictionary-run-and-its-list.md), which also ends the cost in large manifests.

**How it showed.** A load reserved ids and was aborted. Later the only surviving replica lost two runs of its dictionary. Every term was in the log or in another damaged replica, yet `hexad recover` did not use that replica. It changed nothing, and `--roll-back` lost writes.

**Cause.** The manifest had a checksum for each run, but nothing recorded which term was in which. And an id that never had a term looked like one whose term was lost.

**What was tried first.** The log's counters proved a dictionary whole if every id below them had its term. That failed after an aborted load, beside an open one, without a log that reached the replica's last commit, and if a term had two ids.
Then the log's terms were split between commits until each lost run had its checksum. That failed for terms that a load had brought or that the log had trimmed, for large runs, and for runs that a repair had written. Both are deleted.

Searching all shards for ids without a term was not built. It needs every shard on one machine, and says nothing of which of a term's two ids counts.

**Fix.** Each dictionary run now has an *inventory*, of which the manifest holds a copy (`crates/store/src/file/inventory.rs`). It lists the run's ids as ranges, and has a digest of every id with its text, and of the order of ids that share a hash.
A recovery gathers the terms of just those ids, from all replicas and logs at hand, and uses them only if they give the same inventory (`crates/store/src/repair/rebuild.rs`).
So it does not matter how the run was made, how the other replicas have merged theirs, how far ahead they are, or what loads have done. The order of a term's ids is taken from a replica that lists them, or from the rule that a write's id is the first. The digest judges that too.

The inventory is a page of its own in the run. In the root, it would have made the one part larger whose damage costs the whole run.

**What is still refused.** A run some of whose terms are nowhere, as it must be. A run with [too many gaps in its ids](lost-dictionary-runs-with-many-gaps.md) was refused too.

**Cost.**

- The formats change: the store's to 3, the folder's to 10 and the handshake's to 6. An older folder is refused and left as it is, and an older `hexad load` is told to use the cluster's version. Backups are N-Quads, and restore as before.
- An inventory takes about 3 bytes for each bucket and kind that has a term in the run, so about 25 KB for a large run over all buckets. It is in memory, where it counts against the cache, in the run, and twice in every manifest that is written.
- Each term that is flushed or merged is hashed once more. The effect on speed has not been measured.

**Tests.** replicas: `lost_runs_are_written_again_from_a_replica_that_is_ahead_although_a_load_was_aborted`, which was expected to fail before, and the others in `lost_runs.rs`.
store: those in `lost_runs.rs`, each over 200 random histories of writes and of loads that race, stay open or are aborted. `no_missing_term_wrong_term_or_wrong_id_is_accepted` offers wrong terms, and a replica with the loads in another order.

On real processes, six overlapping loads raced twice, and two of each six were killed. One replica then stopped early and lost some or all of its dictionary, and the other went ahead and lost its newest run.
51750b2 refused two of three such recoveries. All six with the fix gave the exact graph, by scans and by look-ups of every term. With terms that were nowhere, the recovery was refused. The manifest had grown from 0.5 KB to 66 and 88 KB.

**A fault of this fix.** At first up to 32 ranges were listed for every bucket and kind, whatever that took. `a_store_far_larger_than_its_memory_keeps_few_runs`, in which no two ids are neighbours, then overran its cache. The gaps now have a budget in bytes.

**Attempts to break it.**

- Six overlapping loads were enough to have a lost run refused, although the log had all its terms. That is [mended](lost-dictionary-runs-with-many-gaps.md).
- On real processes with 256 MiB, five clients raced 30 loads beside two writers, and killed some of them. One zone then lost every run of its dictionary, once after a split and once without, and was recovered with another's damaged or whole folder. Both times the dump was the same as before.
- That run is also the worst cost that was seen. Each load adds a run with an inventory of its own, so the manifest of its one shard reached 1.4 MB, and at least 78 MB of manifests were written in 15 s, for a million triples. On `51750b2` the largest was 6 KB. The writers were no slower, in one run each on shared cores.
- The manifest is bounded by the number of runs, and loads wait while a list has over 32. Twelve clients ran 203 loads in 75 s on one shard of a node of 128 MiB, and killed 47 of them. The manifest reached 2.1 MB, and the node 42 MiB.
- A client with a write token cannot lie in an inventory, since it sends lists of terms and the node writes the run. E1, E2, E5 and E12 still hold.
- Folders of `3cbfda1` and `51750b2` were refused by a start and by `hexad recover`, with both format numbers in the message, and no byte of them changed. Their `hexad load` was refused, and their backups restored exactly.
- By reading only: the digest also covers the order of *different* terms that share a hash, which no look-up depends on. If no replica lists them all, one guess at that order has to fit the whole run. So a run of millions of terms, from both loads and writes, may be refused needlessly.

No way to a missing or a wrong term was found.
