# E12: A look-up of a repeated term takes memory without limit

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

`ids_of` listed every entry with a wanted hash once for each position that asked for it. With 2,000 repeats and 8,192 positions, that took 1,020 MiB.

Lists with repeats are refused ([E1](e1-repeated-term-wedges-a-shard.md)). Since terms can still share a hash, `ids_of` also goes through the candidates in batches no larger than its input and a block. It reads each candidate's text once,
finds it among the wanted terms by a binary search, and skips a hash once all its terms have ids. Queries and updates use the same function. It changes no format.

Test: `many_entries_of_one_hash_are_merged_and_looked_up_in_linear_time` (store), which would take hundreds of gigabytes without the fix, and so was not run without it. The reproduction script exited with 1 before, and exits with 0 now.

**Attempts to break it.** 800 malformed calls, with extreme shards, lengths and commits, were sent to the log, ids, terms and
write paths with a write token. None got a 500, no node panicked, and the peak was 9 MiB.
