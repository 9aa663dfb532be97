# A lost dictionary run with very many gaps in its ids may not be written again

Status: tried

**How it shows.** A load reserves ids and stays open while 31 later ones are aborted. A replica stops, and another goes on, gets the load's terms and merges them with the rest. The first then loses that run of its dictionary, and the second loses
some other part, so that neither is whole. `hexad recover` does not use the first replica, although every term is at hand. It has been seen only in a test that was made for it.

**Cause.** A run's [inventory](bug-lost-dictionary-runs-and-unused-ids.md) lists at most 31 gaps for a bucket and kind, and fewer if all its gaps would take over 32 KiB and a byte for every 16 terms. Older gaps are listed as if the run had those ids.
That does no harm if they never got terms. If they did, in another run, the recovery gathers too many terms, and the digest does not match. Dozens of loads that number their terms on one shard at the same time can do that too, until their runs are merged.

**What was tried.** Listing every gap is exact, but a client could then use up a node's memory by aborting loads. A limit of 32 or 16 ranges without a budget in bytes was still too much for a small node.

**What is left to try.** The inventories could stay on disk, and be copied from manifest to manifest, so that they need no limit. Or the recovery could try again without the ids that the store's other runs list, and without those that the log shows an open load to have reserved.

**Test.** store: `the_terms_of_a_load_that_was_open_are_left_out_however_many_later_ones_were_aborted` is expected to fail.
