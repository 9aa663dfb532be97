# The revert of a repeated `DROP` said "Committed", and restored nothing

- **Found by** reading [the fix for removals that were sent twice](removal-sent-twice.md) against the promises.
- **Showed** as exit 0 and a graph that was still empty, where a 400 is promised.
- **Cause.** The empty commit that takes a repeat out of the way was reported as the revert.
- **Fix.** It is still made, under a key of its own, and is not listed. The answer is the 400, which says to revert the earlier commit.
- **Not chosen.** Letting the first commit's revert pass over repeats unasked would undo another writer's removal of the same triples.
- **Test.** `a_removal_that_was_sent_again_is_reverted_after_its_repeats`. `a_mirror_follows_loads_drops_and_reverts_and_the_log_names_their_graphs` expects its 400 again.
- **Cost.** This 400 changes no triple, but lets a later revert through, as its sender asked.
- **Since then,** [the empty commit has gone](refused-revert-unblocks-others.md).
