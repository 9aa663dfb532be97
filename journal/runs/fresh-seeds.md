# Fresh seeds for the log's and the node's simulated tests

A test that passes only with its default seeds fails some later commit, since every change of timing redraws them. This sweep ran such tests with other seeds, one process for each test and seed.
Most of the log's tests fix their seed, so `HEXAD_SEED_SHIFT=N` now adds `N` to every seed. Cheap tests got more runs than dear ones.

| suite | code, about | tests | runs | failed |
| --- | --- | --- | --- | --- |
| `replicas`, with `HEXAD_SEEDS` from 1000 to 1002. A few of its tests ignore that. | 5c9ce239 | 408 | 1,204 | 0 |
| `replicas`, shifted | 6b97c047 | 158 of 410 | 472 | 0 |
| `simulated`, shifted | 29d37b6a and 6b97c047 | 147 | 664 | 2 |
| `cells`, `hedging`, `turns`, `update` and `spooled_updates`, shifted | 29d37b6a | all | 245 | 0 |
| `overload` and `scheduling`, shifted | 6b97c047 | 35 | 68 | 0 |

Both failures came with the shift 104000, in `voters.rs`, and had one cause. The tests fail a follower's disk, write, and expect the leader to propose a swap of voters.
If the follower's answer to a heartbeat arrives in between, the leader knows of the disk and refuses, which is right. So [the tests were wrong](../replaced-tests.md), and they now hold that answer up.
They had failed in 2 of 13 runs. The new ones pass with that shift and with none, and have not been swept.

## A leader among slow disks

`a_leader_stays_when_every_disk_is_as_slow_as_its_own` fails with the shift 10, and with none of 11 to 150. A slow simulated disk delays each call by up to 3 s, but only three times in ten.
With that seed one follower reported no slow sync in the leader's first ten seconds. The other had, and the leader's own sync had taken 1.1 s, so it handed over to the first.
On that evidence two disks are slow and one is not, and handing over is right. It cost one term. Neither the rule nor the test was changed, so the test fails with about one seed in 140.

## The whole-cluster simulation

`tests/tests/simulation/sweep.sh` ran the seeds from 0 on in all 29 scenarios, on 7c73128f's code with the new random streams. Two of 22,000 runs failed, both of the simulated operator: [one bug, and one wrong test](../replaced-tests.md).
That is one in 11,000, where the goal is one in 100,000. It has not been repeated since the fixes.

## The second sweep

It had six threads at idle priority on a crowded machine, so it is small. **It cannot show the goal of one in 100,000.**

| what | code, about | runs | failed |
| --- | --- | --- | --- |
| all 29 scenarios, from seed 900015 | a6ef1aed, scrambled both ways | 399 | 0 |
| the same, from seed 910000 | b1ebc969 | 706 | 0 |
| all 948 tests of the log, the store and the node, with the shift 71000 | a6ef1aed, scrambled both ways | 948 | 2 |
| those that take under 2 s, with shifts from 72000 | 1618dc48 for the node's, in part | 1,546 | 2, of which one replayed the other's saved case |
| the simulated ones that take under 5 s, with shifts from 81000 | b1ebc969 | 1,214 | 2 |
| 42 property tests, which draw new cases in every run, 40 times each | b1ebc969 | 1,680 | 0 |

Some of the 948 have no seed. So the directed tests fail far more often than the scenarios: about one run in 700, and a few of them with one seed in five.

| test | how often | cause | outcome |
| --- | --- | --- | --- |
| `replicas_that_are_slow_to_apply_a_commit_are_overload` | 1 shift in 5 | A replica that stalled as a stand-in went to the end of the rotation each time. So it never failed the query itself, no verdict was reached, and the query ran to its deadline. | Replicas that are past hope now rank last. None of 60 shifts fails, and four that we timed were refused after 5 to 7 s. The router has a test of it. |
| `the_entry_node_learns_which_member_is_frozen` | 1 in 3 | A second member is doubted for one ping, by design. | [The test was wrong](../replaced-tests.md#a-second-member-that-is-doubted). |
| the same, as replaced, with the shift 82000 | 1 in about 70 | The frozen member was not yet shunned when the query ended. The answer was right. | **Not traced.** |
| `any_skew_comes_to_rest_without_a_busy_node` | 4 runs in 10 | Old extras kept the hosts that a busy shard needed. It failed a run of CI too. | Mended by c6b592ed and 5c0ff596. |
| `queries_and_writes_that_must_leave_their_zone_wait_for_their_connections` | 6 in 150 | A peer's longer limit ended when its slow dial was answered, a few milliseconds before its ping was. It then counted as lost, and the query reported its shard as unreachable. | The limit now lasts 100 ms beyond the dial. None of the same 150 fails, and `slow_dials.rs` has a test of that moment. |

None lost a write or gave wrong rows. The two new directed tests were not run without their fixes; the tests that found the faults were.

## What is left

Most directed tests have had between two and ten seeds, and the dearest fewer. That would often miss a test that fails with one seed in ten.
The seeded tests of the scheduler, the runtime and the server were not swept.
