# A recovery that rebuilt a side dropped the history unasked

Status: fixed, in that it asks. The history is still not rebuilt

Found by: a tester of the operator's tools.

**How it showed.** The only surviving replica had lost all three orderings of a side. `hexad recover` said that nothing was lost, and `at=` and `hexad revert` then found no earlier commit.

**Cause.** A side is rebuilt at one commit only. The plan made a doubt of the tags that this costs, but not of the other snapshots.

**Fix.** Any plan that shortens the history takes `--roll-back`, so the operator can first bring another zone's folders.

**What is left.** The other side has every version, so they could be rebuilt too. That needs each version's place while hubs spread, and was not tried.

**Test.** recover: `a_recovery_that_loses_the_history_with_a_side_needs_the_flag`.
