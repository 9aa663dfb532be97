# B10: a shard whose replicas were each damaged in a different file stayed out of service

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** One byte changed on each of three replicas, each time in another ordering. Every query got a 503, for good.

**Cause.** Any damage took the whole store out of service, and the only repair was a whole copy from one sound peer.

**Fix.** When no peer can lend, a replica repairs itself into a new folder (`crates/node/src/replicas/stores.rs`), and the others then copy it or do the same.

- An ordering or the manifest is rebuilt as in [B9](b9-one-damaged-ordering.md). A run that has been unreadable for ten seconds counts as damaged.
- If that is not enough, it fetches what is left of the other replicas. A damaged run is replaced by any sound one with the same checksum.
  Three damaged copies of one run are put to a vote, bit by bit, and the result counts if it passes its checksums.
- Replicas merge at different times, so their files may all differ. A few lost pages of the dictionary are then [patched term by term](recovery-and-damaged-dictionaries.md). Otherwise the dictionary is put together by buckets, each from a replica that has synced at least as much and has no damaged page for that bucket.

If a term is intact on no replica, or every replica has lost all three orderings of a side and no file is identical, the shard stays out of service. So it does if more is lost than a patch can hold,
and the pages of one bucket are damaged on every replica. Queries then fail explicitly, and no file is deleted. A log that [still holds all of the shard](damaged-alike-although-the-log-holds-it.md) ends each of these cases.

**Cost.** A repair from other replicas needs room for a copy of each, and is tried again at growing intervals if it fails. The request for a loan has a new field. A copy is now checked after all its files have arrived, not after each.

**Tests.** replicas: `replicas_that_are_each_damaged_in_another_ordering_come_back`, `replicas_that_each_have_a_bad_sector_come_back`, `replicas_whose_dictionaries_are_each_damaged_in_another_place_come_back`.
store: `a_dictionary_is_put_together_from_replicas_that_have_no_file_in_common`, `a_lost_side_is_taken_from_a_replica_with_the_same_runs`, `three_copies_of_a_run_outvote_damage_to_the_same_page`.

**A test that changed.** `the_only_copy_is_tried_again_for_as_long_as_reads_fail` demanded that a replica with a bad sector under an index stays out of service. The sector is now under the dictionary, and all else is as it was.

**Script.** It exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** With real processes: a different file deleted or cut in half on each replica, the same byte or the footer of the same ordering changed on all three, and a flipped bit in every manifest. The shard came back each time.
If *both* copies in the manifest are gone on all three (the file deleted, zeroed, or cut within its first copy), it stays out of service, with an error that names the file.
If the log still holds the whole shard, `hexad recover --roll-back` builds it again (replicas: `a_shard_that_has_lost_every_manifest_is_recovered_if_the_log_holds_all_of_it`). Otherwise no copy is intact, although the runs may be. The manifest is the only record of
the shard's `DROP` and `CLEAR` operations, of the commit at which each load's runs came in, and of which runs there were. Runs without it could bring dropped quads back, or lack some unnoticed.
