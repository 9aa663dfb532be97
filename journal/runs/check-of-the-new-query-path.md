# The promises, checked after the new query path

[The independent check](check-of-format-13.md), repeated on `8f165e17`: after direct calls, the caches of plans and of text, shared rounds, the new admission and the day's last fixes.

**No run lost an acknowledged write, gave a wrong answer or passed a memory budget.** One script newly failed, on a load that did not commit in time, and the cause is not known.

All of it shared four cores, on a machine with a load of 150 to 280. So nothing had `--timed`, and P53, P54 and P83 were not judged. Every seed is new, and ran once.

## On `8f165e17`

| seed | `--faults` | `--also` | answers checked | writes acknowledged | peak of 256 MiB | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 94001 | `large`, with `--nodes 15 --triples 500000 --rate 15 --write-rate 1000 --seconds 450` | `graphs,timeouts,cycles` | 18,672, and 5,267 by the oracle | 19,169 | 57 | no violation |
| 94002 | `replace:leader-zone,stand-ins,last-copy:zone,recover-lagging:leader,stormy-power-cut,revoke:leader,storm,hogs,hostile-queries,race-refusals,fail-sync:leader-zone,full-disk:leader` | `releases,rivals,tokens` | 10,833 | 10,985 | 83 | no violation |

Both had `--writers 2 --readers 2 --rest-ms 120`.

- **Time.** Reads stopped for 10.7 s under `hogs`, 5.1 s under `cut:leader` and 2.3 s under `mute:node`. In 94002, four releases of 5,000 items took 31 to 66 s to load, while other requests were served. Repeat these on an idle machine.
- **The bugs' 118 scripts:** 114 hold, F11 among them. M9, N1 and N2 were known to be open; the failure that N1 quotes is now a 429, and was a 503.
- **E1 failed.** Its shard split, but the load after that did not commit within 15 s. It had held in the earlier check. It needs a run on an idle machine.
- **Paging** held in two runs, with 386 sets of pages and 447 rounds of new terms.
- **The counter,** on 21 nodes under four pauses: no old answer among 165,071, with 93,568 requests to join a shared round.
- **Old folders:** the script of the earlier check held again.
- **The holes in the guards.** The pipe that ends in `CREATE GRAPH <g> ;` and the `PUT` of a newline are now refused. A cut-off update as an argument still commits, and `hexad dump x.n3` still overwrites.
- **Not repeated:** `upgrade`, the set `operations`, most of `disasters`, and the rest of the commands' defaults.

## On the way there

- **`da2256cc`.** Seed 93001, on nine nodes under the main job, with kills, pauses, cuts, `lose-shard`, `stormy-split`, `corrupt`, `hogs` and `hostile-queries`: no violation in 16,427 answers.
  Reads stopped for 6.3 s under `hogs`. The paging script held, and so did 29 of 30 of the bugs' scripts.
- **F11 failed there:** its query of 263 columns, with `OFFSET 399997`, got a 504 after 60 s. We suspected the new operators, and measured the nodes' CPU time for it, once each:
  6.2 s on bca937f, 16.7 s on `8c9b6ece` and 14.3 s on `da2256cc`. So the cost came before them, probably with the sorting that makes pages agree.
- **`f3c7e18d`.** `DROP ALL ; LOAD SILENT <x.nq>` no longer empties the store, so P103 holds.
- **`c07b5d4a`.** Seed 93002, on nine nodes, with `cold-start`, `hard-case-empty`, `wipe`, `roll-back`, `disk-storm`, `stay-dead`, `pause:all` and four faults of the network: no violation in 11,302 answers.

**Reaching the shared rounds took four tries.** Nodes share them only while the leader gets 2,000 probes a second. Three runs of the counter's script held, but were too slow, and `strace` showed no shared round.
Then we made seven of eight queries touch no shard, so that only their `Hexad-Commit` is judged, and counted the messages with nftables. On `c07b5d4a`, two runs had 10,405 and 231,112 requests to join a round, and no old answer among 412,274.

E1's script was run once more, unchanged, on 8f165e17 when the machine was nearly idle, and held. That points to the load as its cause, but does not explain the miss, nor the slow releases.
