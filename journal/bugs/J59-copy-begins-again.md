# J59: a copy that was cut short began again from nothing

Status: fixed for cuts of under 20 s. The rest is open.

- **Found by** reading the journal.
- **How it showed.** In the simulation, a node that was cut off for 8 s in every 40 never ended a copy of two minutes.
- **Cause.** One failed read ended the loan, and the next loan empties the folder.
- **Fix.** A read that cannot reach the lender is repeated on the same loan, for half as long as the copy has run, and 20 s at most. A loan's files never change, so nothing new is trusted.
- **Not built.** Keeping finished files from one loan to the next. A name and a length do not identify a file across lenders.
- **Tests.** replicas: `a_copy_ends_although_its_node_is_cut_off_again_and_again`. The same with cuts of a minute is expected to fail.
- **Cost.** A long copy whose lender has died turns to the next up to 20 s later.
- **What remains.** A replica that misses more than `copy_bytes_per_second` for good cannot catch up within that setting. Full nodes and shards that fit on no one node were not worked on.
