# A pre-vote that came just before the lease ended was dropped

Status: fixed

Found by: replicas, `writes_go_on_soon_after_the_election`. In seed 11 a write took 2.034 s, where 2 are allowed.

**Wrong guesses.** The test began to fail when `last-commit` met format 13, so the new sync was suspected, and then a write's retries. Those changes only moved the random numbers. The election itself took 1.46 s, against a median of 1.14.

**Cause.** A trace of Raft's messages showed it. The lost leader's last message reached node 12 late, at 3,303 ms. Node 4 stood first, and its request came at 3,793, when node 12 still backed the leader, so Raft dropped it.
Without a zone a candidate needs every voter that is left, and it asks only once. The two that had backed it put off their own turns, and nobody stood until 4,109.

**Fix.** A voter keeps each candidate's latest request, and gives it to Raft when the lease ends (`voter/election.rs`). To Raft that is a delayed message. One that is older than a lease, or from a process that has restarted, is dropped.

| option, not built | why not |
| --- | --- |
| The candidate asks again at every tick. | Each request puts off its backers' turns, so one that can never win would hold them back for ever. |
| A longer wait before the first turn. | Every election would pay for it. |

**Gain,** in the test's 16 seeds. Other changes came between the two builds, and may have moved the random numbers again.

| in s, as median / 90% / worst | election | longest write |
| --- | --- | --- |
| before | 1.14 / 1.24 / 1.46 | 1.61 / 1.74 / 2.03 |
| after | 1.04 / 1.10 / 1.24 | 1.52 / 1.64 / 1.75 |
