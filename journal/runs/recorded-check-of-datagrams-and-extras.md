# The promises, checked after datagrams, extra replicas and star files

Somebody who wrote none of the code recorded what about 35 clients sent and got while nodes failed, and replayed the record against a model.
Ten runs held: 17,466 commits, 68,689 reads and 310 faults. None lost an acknowledged write or gave a wrong answer, and none was repeated.
The machine's load average was 70 to 240 on 32 cores, so no time was judged.

## What was judged

The method is that of [the last check](check-of-hedged-calls.md). Each read must equal the model at the commit that it names, which must include every earlier acknowledgement.
Updates must be strictly serializable, a refused write must change nothing, and a keyed one must apply once. No node may end, panic, answer 500 or pass its memory budget.
The record also covers limited and revoked tokens, past snapshots, tags, `/changes`, reverts, loads, purges, dumps and restored backups.

The harness changed in these ways, which nobody else has reviewed:

- It drops all UDP, a quarter of it, one direction of it, or in short spells. It also blocks only TCP, and harms the nodes that hold extra replicas.
- One client changes an ontology, and others ask with `infer=true`, also at past snapshots and with limited tokens. A naive closure judged 8,937 such answers.
- A revert must not commit after a commit that names one of its triples, even to no effect, or clears their graph. A 409 may blame such a commit.
- Recoveries pass `--give-up-absent`. After the last purge, the nodes' files are searched for the erased text, in plain bytes only.

## The runs

"Earlier" is a build of main from about 10:06 on 2027-01-10, whose exact commit was not recorded. Scrambled runs have star files. All runs but 91002 had extra replicas.

| build | seed | run | commits | reads | faults | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| earlier | 91001 | 15 nodes, TLS, scrambled, purges, faults of UDP or TCP alone, empty and old disks | 2,349 | 8,537 | 32 | Held. |
| earlier | 91002 | 9 nodes, a rolling upgrade from 7c73128f with faults between its steps, and one zone taken back | 2,054 | 5,796 | 42 | Held. |
| earlier | 91003 | 39 nodes of 2 GiB, short pauses throughout, wide chains | 1,549 | 5,101 | 39 | Held. |
| earlier | 91004 | 15 nodes, scrambled, purges, four recoveries, zones that forget, damaged files | 1,226 | 5,332 | 12 | Held. |
| earlier | 91005 | 12 nodes growing to 15, scrambled, frequent purges, few writers so that axioms stay cached | 1,339 | 13,055 | 25 | Held. |
| earlier | 91006 | 39 nodes, scrambled, new hubs, purges, overlapping faults | 1,377 | 3,560 | 31 | Held. |
| e72b8cdd | 91101 | like 91001, with short pauses, a retirement and a kill of all nodes | 2,777 | 11,558 | 44 | Held. |
| e72b8cdd | 91102 | like 91002, on 12 nodes with TLS, scrambled | 2,361 | 6,477 | 43 | Held. |
| e72b8cdd | 91103 | like 91003 | 1,482 | 5,287 | 34 | Held. |
| e72b8cdd | 91104 | like 91004, with two recoveries and a brief full disk | 952 | 3,986 | 8 | Held. |

The nodes' counters showed datagrams, pushed commits, repeated calls, star files and questions about unchanged axioms. `explain` showed direct stages of 13 tasks and 23 kB in 91003.
No counter tells a wave's hedge from another repeated call, or shows a look-up beside a key, so those paths were only given their conditions.

## What failed

- The self-test first refused the record of 91001. It had been started without that run's switch for the hierarchy's predicate, and only walks differed. With the switch it caught 19 of 20 planted faults.
  The twentieth removed a comment from a dump, which changes nothing. It was caught once it removed a triple.
- One `hexad purge` in 91001 was still waiting after 25 s of faults, for an open load, dump or backup and for old files. Later ones ended, as did the last purge of each run that had purges.
- `hexad cluster retire` in 91101 exited with 3, since all nodes were killed under it. The node's replicas moved all the same.

## What was not checked

- Commits after e72b8cdd, among them 01add07d (hedging a write's look-ups) and 21ea4a2c (wide direct stages only on request).
- Late, doubled or reordered datagrams, since the kernel lacked the queueing discipline for that.
- Syncs and power cuts, since the folders were in memory. Memory pressure, since no node used over a seventh of its budget.
- More than 39 nodes, and so the budget for pings. Whether each 503 or 429 was needed. `infer=relations`, property chains, SHACL, the audit, `/mcp` and tables.
