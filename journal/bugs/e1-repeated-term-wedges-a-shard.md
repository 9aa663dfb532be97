# E1: A dictionary that repeats one term stops a shard from merging and splitting, and then blocks every load

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

A client with a write token sent one term a million times over. The node took the list, and every later merge compared each of those hash entries with all earlier ones.

A list of terms must now be sorted by text within each bucket and kind, as `hexad load` has always sent it, so a repeat is refused as it arrives. That alone is not enough: many loads can add one repeat each, and a client can search
for distinct terms that share a hash. So the merge is linear too. It compares an entry with the first 16 of its hash only, and a repeat beyond those merely wastes a few bytes.

It costs the memory for one more term while a list is received. The calls and the lists' format are unchanged.

Tests: `a_list_that_repeats_a_term_is_refused` (replicas) and `many_entries_of_one_hash_are_merged_and_looked_up_in_linear_time` (store). The reproduction script exited with 1 before, and exits with 0 now.

**Attempts to break it.** The merge and the look-up were read for a way in which a repeat beyond the first 16 of a hash could win
over the oldest id. Entries keep their order of age, so there is none. No terms with a common hash were made.
