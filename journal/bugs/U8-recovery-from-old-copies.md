# A recovery from old copies of most voters asked for nothing

Status: fixed

Found by: reading; a tester of recovery reproduced it.

**How it showed.** Two of three voters were put back from snapshots, and the third was out of reach. `hexad recover` needed no flag, and dropped an acknowledged write.

**Cause.** Half of the voters' logs were taken to show every write. Old copies do not, and nothing tells them from current ones.

**Fix.** `--give-up-absent` is needed if any voter's sound log is absent. [That had been rejected](m4-recovery-of-a-zone-that-lagged.md), lest operators learn to pass it always.

**Cost.** P97 and P117 have changed: recovering from two zones of three takes that flag, though still not `--roll-back`.

**Test.** recover: `even_one_voter_is_given_up_only_on_the_operators_word`.
