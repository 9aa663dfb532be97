# A quick CI

**The problem.** `.ci/run` took 39 minutes on 32 cores. Its steps ran one after another, and most of them use one core or less. But many tests on real processes have limits on time,
so simply starting everything at once would make it fail by chance.

The figures are from single runs, on a machine with 60 to 130 threads waiting for its 32 cores. CPU seconds leave out nodes that `hexad cluster up` detaches, except in the checker's runs.

| step | cores | seconds | CPU seconds |
| --- | --- | --- | --- |
| the builds: tests (our crates only), `quick`, `release` | | | 2,100, 1,860, 1,650 |
| the ordinary tests, 1,398 of them | 8 | 549 | 2,090 |
| about 2,700 seeds of the simulation, estimated from 56 | | | 3,900 |
| the checker's four runs | 4 | 130, 78, 113, 36 | 98, 52, 87, 9 |
| random queries | 4 | 453 | 496 |
| the open bugs | 2 | 151 | 166 |
| large updates, clients, W3C | 4 | 110, 104, 19 | 24, 127, 1 |
| round trips, the manual, machines | 2 | 71, 55, 36 | 9, 29, 7 |
| keys, the oracle, planted bugs, JSON-LD | | 76, 30, 39, 20 | 72, 66, 37, 22 |

That is about 15,000 CPU seconds with the dependencies and clippy, or eight minutes of 32 cores. The longest chain is the release build, at about ten minutes of one thread, and the one short step that tests it.

## Sharing the cores

| option | why, or why not |
| --- | --- |
| `nice 19` for builds and simulations | A node lowers its own threads' priority, for long queries as far as 19. A build would be their equal. |
| a fixed half of the cores for each kind | The checker uses a fifth of its four cores. The rest would be wasted. |
| **own cores for each timed step, and `SCHED_IDLE` for all that only computes** | Timed steps cannot take each other's cores. An idle-class thread gets a fifth of the share of even `nice 19`, and gives way as soon as another wakes. |

Only the last was built. Its weakness is a single long thread, which gets no more than each of the simulation's many. So the release build has cores of its own, and only the largest simulation has a thread for every core.
On a machine that is busy with other work, idle-class steps nearly stop: 17 CPU seconds of lint took 115 s. The simulation takes five minutes without a finished seed for a hang, so below 16 cores the steps take turns.

The longer suites used to wait for the release build. They now test the build of [the profile `quick`](quick-builds.md), and only `tests/machines.sh` tests the release.

## The ordinary tests

`cargo test` runs one binary after another, and each lasts as long as its slowest test. Those slowest tests added up to over 1,580 s, in the run in which cargo-nextest ran everything in 549 s.
It runs no more real-time tests at once than there are cores, as `cargo test` did, and the simulated ones beside them in the idle class. Building nextest where it is missing took 450 CPU seconds.

## The simulation

We expected a hot spot in the simulated disk or network. There is none: they take 3% together, and no function of ours takes over 1.1%. Tokio takes 14%, and the C library's allocator 12%.

| 56 runs, the three binaries side by side | CPU seconds |
| --- | --- |
| before | 102 |
| [one type of task, and boxed entry points](quick-builds.md) | 91 |
| and jemalloc | 82 |

Earlier single runs gave 88 and 94 for the first two rows, so that gain may be noise. All three binaries gave the same tallies for every test, so the seeds still mean the same runs.

Many small functions are not inlined at `opt-level = 1`. A further build at level 3 would cost about 1,900 CPU seconds, so it would have to halve the simulation's time just to pay for itself.
The build of `quick` cannot be used, as it has no checks for overflow. Neither was tried.

## Other people's releases

The first run of the clients failed, with no change of ours: a new release of one of Comunica's dependencies had broken its parser. npm now gets a date (`--before`), and pip a file of versions.
A lock file would do the same for npm, but has 6,500 lines.

## Whole runs

Each is from a fresh clone on 32 cores, with the packages installed already, and passed.

| | in all | `quick` built | tests built | `release` built | beside it |
| --- | --- | --- | --- | --- | --- |
| the release build on four cores of its own | 1,076 s | 234 s | 589 s | 1,046 s | other builds, for the first half |
| the release build on all cores, at `nice 5` | 1,077 s | 143 s | 390 s | 892 s | a check of the promises, on four cores |

The release build was the longest chain, because its dependencies had only four cores. Now the ordinary tests are: they took 685 s in place of 474, since their simulated ones share the idle time with the long simulations.
One of them, `updates_that_outrun_the_cores_are_slowed_and_not_refused`, took 376 s in the first run. So the change gained nothing in all, but the runs had different company.

## Builds first, and the longest step first

**The problem.** Of 27 intermittent failures, five were limits on time that a build had broken: the release build ran at `nice 5`, above the nodes' long queries, and all builds shared the tests' disk.

| option | why, or why not |
| --- | --- |
| Move the builds off each core as a step takes it | Timed steps take all cores early, and would starve the builds that others wait for. The disk stays shared. |
| **No timed step begins while a build runs** | Built. Builds hold a shared lock, which `own_cores` waits for. |

The release build ends in about ten minutes of one thread, so only its libraries count as a build. That last part gets two cores of its own.
Steps used to get their cores in the order in which they won a lock. They now queue in the order of `steps.sh`.

The four builds of other versions took 1,600 to 2,000 CPU seconds each on a crowded machine. Three of them are of commits that never change, so their binaries are kept between runs.

**The target of 15 minutes is missed.** The builds take about five, and the release's last thread and the steps that test it follow.

**What failed.** The scripts of known bugs went from three at a time on two cores to six on four. `J49-large-update-beside-a-writer.py` then failed twice in two runs. It keeps its cores full, and gives each `COPY` 8 s.
An update whose first attempt takes a third of its timeout is not tried again, which is the likely cause; it was not traced. The script is unchanged, and now runs alone.

## Bound by CPU

**The problem.** A cold run took 1,828 s. `tests` held 16 cores for 13 minutes, and `simulated-faults` took 19.

| change | why |
| --- | --- |
| The simulated tests of the log, the store and the node are a step of their own, on spare cores. | They kept `tests` on its 16 cores after the timed tests had ended. It now holds them for 513 s. |
| `tests` leaves out the binary `simulation`. | Its 24 seeds were run again by the other steps, which cost about 1,300 CPU seconds. `simulated-retiring` now has 24 seeds in place of 20. |
| The release's last thread begins when its libraries are built, and the other builds give way to those. | It waited for all builds. It now begins 140 s before they end. |
| `simulated-faults` runs two tests at once. | Its threads waited for the last seeds of each test. |

One run with all four took **1,487 s**. It built the old versions too, but the packages were installed, and other builds ran beside parts of it. No change was timed by itself. **The target of 900 s is missed.**

The machine was over 95% busy in nearly every sample from the end of the tests' build on. So another order can gain little, and 900 s needs two fifths less work.

| work | CPU seconds |
| --- | --- |
| the builds: tests 4,500, `quick` 2,900, `release` 2,600, four other versions 5,700, clippy 600 | 16,300 |
| the simulations | 14,100 |
| all else, by subtraction; most of it is real nodes | up to 17,000 |

**What did not help.**

- The simulation at `opt-level = 3`, with every check on, took 17 to 22% less CPU in six scenarios of three seeds each. That saves about 2,400 CPU seconds, and the build takes 1,770, during which no timed step may begin. It was dropped.
- Its profile is still flat: `memmove` has 5%, and no other function over 1.3% of five scenarios together. Huge pages for the allocator gained under 3%.
- We guessed that a few large seeds held each test up. The dearest of about 150 took 8 s, where the mean is under 2.

**More threads were a risk.** That run had 120 threads on spare cores, and some tests got a twelfth of a core or less. The simulation takes five minutes without a finished seed for a hang, which a seed of 10 s could then come near.
Since no core is idle anyway, there are now 68, where there used to be 88.

**Not tried.** The four other versions each build the same dependencies. The slowest timed tests could begin first, but would then run beside each other.
