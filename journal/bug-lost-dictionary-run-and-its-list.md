# A dictionary run that is lost together with the list of its ids may not be written again

Status: tried

**How it shows.** A run has [so many gaps in its ids](bug-lost-dictionary-runs-with-many-gaps.md) that it has a list of them. A replica loses both files, or the run before its list could be written. Some of the gaps have terms in other runs, and no other replica is whole.
`hexad recover` then does not use that replica, although every term may be at hand. It changes nothing. This has been seen only in a test that was made for it.

**Cause.** The run and its list were the only two records of which ids it held. The manifest's inventory cannot be a third, since it must stay small.

**What was tried.** Listing every gap in the inventory lets a client use up a node's memory by aborting loads. The list is what was done instead.

Without a list, a recovery makes two more guesses, which the digest judges: it leaves out the ids that the store's other runs hold, and then all that no log has. That settles a lost run whose gaps the same store has filled, and a lost run of writes whose terms the log still has.
Both were refused after six overlapping loads. What remains is a run that needs terms from another replica, while the terms in its unlisted gaps are not in a readable run of its own store.

**What is left to try.** Neither of these settles every case:

- A recovery could try again without the ids that the log shows an open load to have reserved. That fails if the log has been trimmed, or if two lost runs are interleaved.
- It could keep the extra terms, and prove from all shards' quads that none is missing. That needs every shard on one machine, and does not tell which of a term's two ids counts.

**Tests.** store: `a_lost_run_is_written_again_although_other_runs_fill_its_gaps` and `a_lost_run_is_written_again_from_the_log_although_another_replica_has_terms_for_its_gaps` both failed without those guesses.
`a_run_with_many_gaps_is_written_again_although_its_list_of_ids_is_lost_too` is expected to fail.
