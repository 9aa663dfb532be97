# J59: a copy that was cut short began again from nothing

Status: fixed, unless the copying node restarts. The rest is open.

- **Found by** reading the journal.
- **How it showed.** In the simulation, a node that was cut off for 8 s in every 40 never ended a copy of two minutes.
- **Cause.** One failed read ended the loan, and the next loan empties the folder.
- **Fix.** A read that cannot reach the lender is repeated on the same loan, for half as long as the copy has run, and 20 s at most. A loan's files never change, so nothing new is trusted.
- **Fix for longer cuts.** The files of a lost loan are kept for ten minutes, and the next loan takes those that its manifest lists with the same checksum, whole or not. Its first choice is the same lender, since others have merged their runs into other files.
  Every file is still read back and checked at its end. Nothing is kept after a damaged file or a fault of the node's own disk.
- **Not built.** Keeping them through a restart.
- **Tests.** replicas: `a_copy_ends_although_its_node_is_cut_off_again_and_again`. The same with cuts of a minute failed until the second fix.
- **Cost.** A long copy whose lender has died turns to the next up to 20 s later.
- **What remains.** A replica that misses more than `copy_bytes_per_second` for good cannot catch up within that setting. Full nodes and shards that fit on no one node were not worked on.
