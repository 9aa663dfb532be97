# A removal that was sent twice could never be reverted

- **Found by** the independent test of [J29's fix](J29-revert-undoes-a-later-write.md), which had caused it for `DELETE DATA`.
- **Showed** as a 400 for the revert of the second commit, and a 409 for that of the first.
- **Cause.** A write without effect stands in a revert's way, and nothing could take it back.
- **Fix.** Its revert is an empty commit, whose note names it. After a conflict, a revert reads those notes, and has the shards pass over such commits.
- **Not chosen.** Passing over every reverted commit: a limited token's revert leaves a part of it standing.
- **Test.** `a_removal_that_was_sent_again_is_reverted_after_its_repeats`. `a_mirror_follows_loads_drops_and_reverts_and_the_log_names_their_graphs` expected the 400, and now expects a commit without changes.
- **Cost.** A new message. A revert that gets a 409 first reads the notes of all later commits. A later commit that also changed something still stands in the way, even once it is reverted.
- **Since then,** [the empty commit has gone](refused-revert-unblocks-others.md).
