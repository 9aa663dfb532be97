# A revert that got a 400 let another undo its commit

- **Found by** reading [the fix for the revert of a repeated `DROP`](revert-commits-nothing.md) against the promise that a 4xx changes nothing.
- **Showed** when two writers had inserted the same triple. The first commit's revert got a 409, and the second's a 400. The first's then succeeded, and the second writer's triple was gone.
- **Cause.** The refused revert left an empty, unlisted commit, which told later reverts to pass over its commit. That was how [a removal that was sent twice](removal-sent-twice.md) could be undone.
- **Fix.** It commits nothing. Instead, a revert names the later commits that it takes back too, in `with`. Each must have changed no triple that the token may read. Nothing is stored, so limited tokens can use it as well.
- **Not chosen.** A success for the empty commit breaks the promised 400. Passing over repeats unasked is [J29](J29-revert-undoes-a-later-write.md) again.
- **Tests.** `a_refused_revert_lets_no_other_undo_its_commit`, `a_removal_that_was_sent_again_is_reverted_with_its_repeats` and `only_a_commit_without_effect_is_taken_back_with_another`. All fail without the fix. The second replaces a test that expected the side effect.
- **Cost.** A parameter. A revert that gets a 409 no longer reads the notes of all later commits.
