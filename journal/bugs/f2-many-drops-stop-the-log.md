# F2: one update with many DROPs stops the commit log for good

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** 115,000 `DROP`s on 256 shards made an entry that Raft could not send, and could not go past.

**Cause.** Only the record was bounded, in which each clear counts once. The entry has it once for each shard.

**Fix.** Before it changes anything, the leader works out the size with those copies, and answers 422 if the smallest member could
not hold it (`sequencer/admission.rs`). The check covers every record but a placement, which grows only with the cluster. A load's
record and a token's name now have a size too.

The overlay that a later operation of the same update reads lists the clears for each shard too. Those copies are now reserved
(`drops_count_once_for_each_shard_in_the_overlay_of_an_update`, which fails on 3cbfda1).

**Cost.** One update can clear about 4,000 graphs on 256 shards of nodes of 1 GiB. More must be split.

**Test.** memory: `drops_count_once_for_each_shard_towards_the_size_of_a_commit`, which fails on 3cbfda1.
`F2-many-drops-stop-the-log.py` exited with 1 before, and with 0 now.

**Attempts to break it.** 3,000 `COPY`s in one update got a 422 or a 429, and the log went on. So did templates of 5,000 triples
over 30,000 rows. Many shards were not tried again.

Later, updates with 20,000 `CLEAR`s, 5,000 `MOVE`s or `COPY`s and 30,000 `DROP NAMED`s on 64 shards were taken, were refused or timed out, in 55 MiB, and the next write was taken.
