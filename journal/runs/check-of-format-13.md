# The promises, checked after format 13 and the safe defaults

An independent check, by somebody who wrote none of the code. It added P91 to P110 to [the list](../../crates/checker/PROMISES.md).

**No run lost an acknowledged write, gave a wrong answer or passed a memory budget. One new guard has a hole that empties a store,** and three known bugs still stop service.

Every node was a process of its own. Up to four runs shared four cores, on a machine of 32 with a load of 120 to 330. So no run had `--timed`, and P53, P54 and P83 were not judged.
The builds are of the profile `quick`.

## The checker, on `8c9b6ece`

All seeds are new, and each ran once, with `--writers 2 --readers 2 --rest-ms 120`.

| seed | `--faults` | `--also` | answers checked | writes acknowledged | peak of 256 MiB | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 91001 | `disasters` | `documents` | 15,791 | 17,051 | 40 | no violation |
| 91002 | `takeovers,storm,disk-storm:zone,disk-storm:leader-zone,stormy-split` | `releases,cycles` | 9,404 | 9,818 | 48 | no violation |
| 91003 | `operations,hard-case,hard-case-empty,empty-majority,recover,foreign` | `rivals,graphs` | 5,599 | 7,129 | 178 | no violation |
| 91004 | `large`, with `--nodes 15 --triples 500000 --rate 10 --write-rate 1000 --seconds 300` | `graphs,timeouts,late-keys` | 21,153 | 22,846 | 55 | **failed: too little evidence** |
| 91005 | `revoke:node,revoke:leader,stranger:zone,copies:zone,requests,hogs,wipe:zone,wipe:leader,stay-dead:leader,retire:leader` | `tokens,copies` | 10,198 | 10,845 | 84 | no violation |

- In 91004 only 12 of the 16 faults began under the main job, because we gave it too few seconds. Nothing else was violated, and the oracle agreed with 2,620 of the main job's answers.
- Seed 91006 ran `upgrade`, with CI's options but `--seconds 240`: no violation. Its two binaries were those with which that fault was developed, from shortly before this commit.
- Reads stopped for up to 3.3 s under `flood`, 5.7 s under `hogs` and 6.5 s under `upgrade`, and writes for up to 3.5 s. On this machine that shows nothing either way. No other fault stopped a service that was due for 2 s.

## Scripts

These are not in the project. They ran on a build of `873f0205` with the change of `8c9b6ece` to the benchmark, which lacked the commands' new defaults and the move of the physical plan.

**The 118 scripts that first showed the known bugs:** 115 hold. The other three were known to be open:

| bug | what it showed | breaks |
| --- | --- | --- |
| M9 | With 29 of 30 nodes and all voters back, queries get a 503, and `cluster retire --lost` fails. | P62 |
| N1 | With connections that open in 2 s and every node up, 21 of 24 look-ups failed. | P39, P55 |
| N2 | With two nodes dead and every shard sound in two zones, no write was taken in 30 s. | none by its words: the manual gives it as a price |

**Paging (P91, P92, P15): held.** Six nodes, 40,000 triples with hubs, and 18 kills, pauses, cuts and requests to split, beside three writers. Seven kinds of query were paged, each page from a random node.
All 436 sets of pages were together the answer that the script had computed, and every `SUM` of 12,000 doubles was the correctly rounded one.
In 528 rounds, one text was asked before its terms existed, after they were written, and after they were deleted, and was right each time.

**Old folders (P89, P94): held.** Six nodes of bca937f took a load and 1,569 keyed writes under faults, and were killed while writing, with one node behind. The new binary's start was killed four times, each within 0.2 s of the launcher's return.
Then every node had every acknowledged write, and no half of one. Forty writes were sent again, and got their first commit. bca937f refused the folders and changed no byte, and its backup was restored.

## The new defaults, by plain use, on `8c9b6ece`

Some 65 commands, most against a graph of 5,000 triples. Run on the earlier build, the same script showed the losses and leaks that [the commands' defaults](../defaults.md) were meant to end.
P97, P100, P101, P106, P107, P109, P110 and the first half of P108 held. These got through, with a success status:

| what was sent | what happened | promise |
| --- | --- | --- |
| `DROP ALL ; LOAD SILENT <x.nq>`, where the default graph is empty | The store is emptied, whether the file is missing or sound. `LOAD` refuses quads, `SILENT` hides that, and the guard weighs only the default graph. | **P103 was broken.** `54af1135` is the fix. |
| A pipe to `hexad update` that ends after `DROP SILENT GRAPH <g> ; CREATE GRAPH <g> ;` | The graph is emptied. Only the last operation is looked at. | beside P105 |
| `hexad update "DROP GRAPH <g> ; $(cat missing.ru)"` | The graph is emptied. An argument is not looked at. | beside P105 |
| A `PUT` of one newline, as `echo "$unset"` gives | The graph is emptied. | beside P104 |
| `hexad dump x.n3`, or `x.json` | That file is overwritten, although `load --replace` takes those names for data. | beside P106 |

## On `b1c71121`, with the new operators and confirmation of snapshots

- Seed 92001, on nine nodes, with `short,storm,hostile-queries,replace:leader,deafen:leader,no-calls-out:zone,bridge:leader-zone` and `cycles,graphs,timeouts`: no violation in 16,158 answers.
- Thirty of the bugs' scripts, most of them on memory and sick disks, hold. So does the paging script, with 290 sets of pages.
- On 21 nodes with tokens, 42 connections read a counter as fast as they could, under cuts and pauses. None of 39,203 answers was older than one that had been given before it was asked for.
  We meant to reach the rounds that nodes share when the leader is busy, but `strace` showed none: the machine gave only 600 queries a second.

## Not checked

The limits on time, P35, P96, the second half of P108, tokens across an upgrade, and every older promise that has neither a fault of the checker nor a bug's script.
Of the checker's sets, `outages`, `disks` and `changes` ran only in part.
