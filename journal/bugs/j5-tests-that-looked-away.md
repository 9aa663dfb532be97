# J5: faults that were steered around known bugs

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

Several tests had been loosened so that they passed beside a bug. Each was restored with that bug's fix, at no cost to the product. [replaced-tests.md](../replaced-tests.md) has the independent verdicts.

| what looked away | now |
| --- | --- |
| `recover-lagging` stopped all loads | The loads run (B5). |
| `replace` waited for six votes | It waits for `ready`, and then demands six votes (H1). |
| promise 4 had no test at the default settings | It has one (H9). |
| the simulated operator excused any refused recovery, and ran no loads | It runs loads, and excuses a refusal only from a new or a retiring zone (B5, B6). |
| the simulation never damaged `identity.json` | It does (H4). |
| the simulation never retired down to fewer zones | `retiring_down_to_fewer_zones_ends_and_breaks_no_promise` does, under load and faults (H2). |
| a crowd in `hostile_clients` was halved | It is eight again (J2). |

7ab7cc2, which lets a recovery use a removed node's replicas, had no test. It now has `a_recovery_uses_the_replica_of_a_node_that_has_been_removed` (replicas), which fails if that change is taken out.
