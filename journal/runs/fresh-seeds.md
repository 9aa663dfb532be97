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

## What is left

The first sweep had about six minutes of a busy machine, and gave most tests two to five seeds. It would probably miss a test that fails with one seed in ten, and says nothing about the goal of one in 100,000.
The seeded tests of the store, the scheduler and the server, and those within the crates' sources, were not swept.
