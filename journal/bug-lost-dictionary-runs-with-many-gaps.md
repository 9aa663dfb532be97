# A lost dictionary run with very many gaps in its ids may not be written again

Status: tried

**How it shows.** A load reserves ids and stays open while 31 later ones are aborted. A replica stops, and another goes on, gets the load's terms and merges them with the rest. The first then loses that run of its dictionary, and the second loses
some other part, so that neither is whole. `hexad recover` does not use the first replica, although every term is at hand. It has been seen only in a test that was made for it.

**Cause.** A run's [inventory](bug-lost-dictionary-runs-and-unused-ids.md) lists at most 31 gaps for a bucket and kind, and fewer if all its gaps would take over 32 KiB and a byte for every 16 terms. Older gaps are listed as if the run had those ids.
That does no harm if they never got terms. If they did, in another run, the recovery gathers too many terms, and the digest does not match. It takes far fewer than 31 loads if they touch every bucket of a large shard, since the budget in bytes then runs out first: with 20,000 terms in each load and between them, four were listed and six were not.

**What was tried.** Listing every gap is exact, but a client could then use up a node's memory by aborting loads. A limit of 32 or 16 ranges without a budget in bytes was still too much for a small node.

A recovery now makes two more guesses, which the digest judges: it leaves out the ids that the store's other runs hold, and then all that no log has. That settles a lost run whose gaps the same store has filled, and a lost run of writes whose terms the log still has.
Both were refused after six overlapping loads. What remains is a run that needs terms from another replica, while the terms in its unlisted gaps are not in a readable run of its own store.

**What is left to try.** The inventories could stay on disk, and be copied from manifest to manifest, so that they need no limit. Or the recovery could try again without the ids that the log shows an open load to have reserved.

**Tests.** store: `a_lost_run_is_written_again_although_other_runs_fill_its_gaps` and `a_lost_run_is_written_again_from_the_log_although_another_replica_has_terms_for_its_gaps` both failed without those guesses.
`the_terms_of_a_load_that_was_open_are_left_out_however_many_later_ones_were_aborted` is expected to fail.
