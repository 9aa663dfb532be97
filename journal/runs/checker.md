# The independent check

[`crates/checker`](../../crates/checker/src/lib.rs) was written from the promises and the public documents, by people who
wrote none of the engine. It depends on no other hexad crate. It records what concurrent clients send and get while real
processes fail, and then, as a separate step, checks that record.

[The list of promises](verdicts.md) has the latest verdict on each of 86 promises, and the latest runs, failed ones too. This page says how the check works, and keeps the earlier runs.

```sh
cargo build --release -p hexad -p hexad-checker
sudo target/release/hexad-checker run --seed 1 --dir /tmp/run1                  # every fault, about 12 minutes
sudo target/release/hexad-checker run --seed 1 --dir /tmp/run2 --faults short   # about 2 minutes
sudo HEXAD_TOKEN=any target/release/hexad-checker run --seed 1 --dir /tmp/run3 --faults large,stranger:zone,revoke \
  --nodes 30 --triples 10000000 --rate 50 --write-rate 15000 --seconds 600 --also graphs,loads,copies,timeouts,late-keys,tokens
sudo target/release/hexad-checker run --seed 1 --dir /tmp/run4 --faults operations --also rivals   # about 4 minutes
sudo target/release/hexad-checker run --seed 1 --dir /tmp/run5 --faults takeovers,copies --also releases,cycles   # about 7 minutes
sudo target/release/hexad-checker run --seed 1 --dir /tmp/run6 --faults disasters,requests --also documents   # about 8 minutes
target/release/hexad-checker check /tmp/run1/history.jsonl                      # the second step alone
sudo crates/checker/old-seeds.sh                                                # the runs that have failed
```

`run` needs Linux, nftables, setpriv and e2fsprogs, and works in namespaces of its own. The seed decides the order of
[the faults](../../crates/checker/src/local/plan.rs), their targets and the clients' choices, but not the timing of real processes.
`--timed` adds the limits on time, and is for an idle machine. Without it the only limit is three minutes, for what must happen in the end.
The nodes have [settings](../../crates/checker/src/local/cluster.rs) that bring flushes, log trimming, hubs, scrubs and rebuilds within a run.

On [real machines](../../crates/checker/src/machines/mod.rs), run `hexad-checker host` on each and `hexad-checker record` on one
more, with the same options, and give all the histories to `check`. The machines break themselves by a timetable that follows
from the seed; power cuts come from outside.

## The clients

- **Transactions** of 20 to 5,000 triples on many shards. Each moves a [lane](../../crates/checker/src/lane.rs) to its next version,
  and a lane's contents are a function of its version. Some have no key, and are left in doubt; the others are sent again after
  every failure, to two nodes at once, and minutes later.
- **Read-modify-write updates** that all contend, and [number themselves](../../crates/checker/src/ticket.rs).
- **Bulk loads** of 40,000 triples, half of them killed on the way.
- **[Queries](../../crates/checker/src/question.rs):** chains with duplicates, counts, `OPTIONAL`, paths, hubs, and the whole graph. Every answer is
  checked, by its number of rows and a 64-bit sum of their hashes. At the end every node must give all the lanes.
- **[The main job](../../crates/checker/src/main_job/mod.rs),** with `--triples`: `hexad bench`, through relays that record every request.
  Its oracle judges the rows of *every* answer. At the end an export from each zone must be the generator's text plus that of the recorded writes.
- **With `--also`:** named graphs that are [filled, replaced and emptied](../../crates/checker/src/shelf.rs) by every means (`graphs`); one load of
  three million triples after another (`loads`); dumps and backups (`copies`); conditional writes to one graph, and different updates with one key (`rivals`);
  graphs that `hexad load --replace` replaces (`releases`); cyclic joins and closures (`cycles`); and `timeouts`, `late-keys` and `tokens`.
- **[Documents](../../crates/checker/src/record/documents.rs),** with `--also documents`: JSON-LD, `--lenient` and `LOAD`, and sources that fail: an empty pipe, an error page, Ctrl-C, a file that shrinks,
  a download that is cut off, and a proxy that answers 503 after it has passed an update on. Each must store exactly the triples that were meant, or change nothing.

## The promises

Sources: **P1** to **P5** are the five [promises](../../docs/promises.md), which the README repeats; **R** is that page's section on repair;
**I** is the HTTP and command-line interface; **O** is [operations.md](../../docs/running). The verdicts are in [the list of promises](verdicts.md).

| promise | how it is checked |
| --- | --- |
| **P1** An acknowledged write is in two zones, and is not lost while one copy survives. | Every answer must show each write up to its commit. A zone's disks are emptied, rolled back or corrupted; two zones are destroyed; power fails everywhere. |
| **P1** A failed `fsync` is never acknowledged. | `fail-sync`: real ext4 whose device fails, then a restart on what was really saved. |
| **P2** A query reads one committed snapshot, with every write acknowledged before it began. **I** Snapshots never go backwards. | An answer's rows against its `Hexad-Commit`, and all commits against the recorder's clock. Queries wait at paused nodes as they wake; machines' clocks jump by hours. |
| **P3** Results are exact. | Every answer, as a multiset. |
| **P4** A query fails explicitly, never in part. A 503 names the shard or the log, and other shards still serve. **I** There is no 500. | Any body that ends cleanly is checked as a whole answer. `lose-shard`, and the body of every 503 to the main job. A panic fails the run. |
| **I** Answers carry `Hexad-Commit` and `Content-Length`, errors are `application/problem+json`, and a 429 has `Retry-After`. | Every reply to the main job. |
| **P5** A node keeps to its budget, and no query crashes it. | `RssAnon + RssShmem` every 10 ms, and any exit. `hogs` sends one node 48 huge queries at once, and then 32 huge updates. |
| **I** Updates are strictly serializable, and a request is one commit. | Tickets must be numbered 1, 2, 3 … in the order of their commits, and commits follow real time. |
| **I** A key applies once, on any node, across restarts and for ten minutes, and returns the first commit. | The commits must be equal, also after 590 s, and a blank node or a ticket shows a second application. |
| **I** After a 4xx, a 503 or a load's exit status 1, nothing has changed. After a 504, all or nothing. | A refused write must never be seen. One in doubt must appear whole, at one commit, or never. |
| **I** The same holds for `PUT`, `POST`, `DELETE` and `GET` at `/store`, and for `CLEAR` and `DROP`, which have no limit of size. | Each graph is read whole, and by a join from the objects' side. A 404 must fall in a time when it was empty. |
| **I** A load is all or nothing, and leaves no files. | Large loads in flight as faults begin, each read back whole; small ones killed. On one machine, no staged file may remain. |
| **O** A dump or a backup is one snapshot, and a backup restores into a cluster of any size. | Every quad of every dump, against the commit that it names. The three slowest backups are restored into two nodes and checked alike. One that failed must not restore. |
| **I** `timeout` bounds a request. | With `--timed`, a reply within 1 s more, from any node that keeps answering `/health`. |
| **I** A client that hangs up cancels its query. | After thousands of hang-ups, `hexad_tasks_running` must fall to 0 on every node. How soon is not checked. |
| **O** A token does what its role allows and no more, and every node refuses one that is revoked. | Eight kinds of request, with good, revoked, forged and missing tokens. `revoke`: the node is frozen or cut off meanwhile. |
| **I** `hexad cluster status` answers within 2 s whatever is broken. | With `--timed`, during the kills, pauses and cuts of `run`. |
| **R** Losing one zone stops neither reads nor writes for more than 2 s. | With `--timed`, the longest time in which *any* spared node finished none of the checker's joins, or no write. A 429 does not end it. |
| **R** A query whose replica fails is finished elsewhere. **O** SIGTERM fails no request to other nodes. | With `--timed`, no spared node may give the main job a 503 or 504 while at most one zone is lost. |
| **R** A zone that is cut off from the leader's alone goes on through the third. | `bridge`: every node must read and write within its 4 s. |
| **R** A node with an old or empty disk catches up before it votes or answers. | `wipe`, `roll-back`, `roll-far-back`. In `hard-case` and `empty-majority`, any success at all is a violation. |
| **R** Corruption is found and repaired, and never served. | Bytes are inverted in up to half of a node's log and shard files, running or not. The damage must go by itself. |
| **R** A full disk refuses writes, serves reads, and recovers. | `full-disk`, on a node, a zone and all, with no restart. An answer that needs a spool file there gets a 429. |
| **R** A dead node's replicas are rebuilt. Nodes join and retire, voters change and shards split, under load. | `stay-dead`, `grow`, `retire`, `split`, `stormy-split`, `stormy-move`. After every fault all nodes must become ready unaided. |
| **O** `hexad recover` keeps every acknowledged write that the zone held. | The third zone is cut off first, so the survivor holds them all. Keys, tokens and commit numbers must carry on. |
| **R** A folder or a peer of another cluster is refused, as is a folder of another format. | `foreign`. In `stranger`, nodes that differ from members only in the cluster's name must answer nothing. |
| **P4** A query fails only if a shard is out of reach. | Once the faults are over, each zone must export the whole graph within 600 s, while the clients go on. |
| **O** A restart waits for the voters that it needs, names them, and goes on unaided when they return, although a zone's disks are old or empty. | `cold-start`, `restart-in-outage`, and `restart-without-zone`, with a zone dead and then frozen: no request may succeed meanwhile. |
| **I** A node is `ready` only if it is current. | Each fault begins once all nodes are `ready`, and the loss of one zone must then not stop writes. |
| **O** A cluster is founded once. A folder of another cluster with the same name, or from before a recovery, stops its node. | `found-again`, `namesake`, `recover-damaged`. |
| **O** A recovery from damaged folders keeps every write, or refuses and changes nothing. A report changes nothing. | `recover-damaged` hashes every file before and after. |
| **O** Nothing is lost because a file cannot be read. | `unreadable`: nodes start while they may not open some files. |
| **I** A key refuses another request with a 422. | `rivals`: two updates race with one key, and are sent again minutes later. One at most applies, once. |
| **I** Of the writes to `/store` with one `If-Match` tag, one wins. | `rivals`: three clients count up a graph. A 412 needs a rival that may have won. |
| **O** Slow clients make way for new ones. | `flood`: 3,072 connections that fall silent. The node must answer, within its budget. |
| **P1, P2** A replaced process never counts again. It stops, and says why. | `replace`: a frozen node or zone is replaced at other addresses, on empty or copied folders. The old processes then wake with one zone, while the new ones are with the other, and clients use both sides. |
| **O** Half of the voters do not go on alone. | `lose-half`: no request may succeed until the others are back. |
| **O** A node that lags does not keep its zone from being recovered. | `recover-lagging`: it is cut off for 12 s, and then for 28 s, which is past `dead_after`. Bulk loads go on. If the node misses one, the third zone, in which a node lags too, must keep every write instead. |
| **I** `hexad load --replace` is one commit, and a small load is all or nothing too. | `releases`: loads of 4 to 15,000 triples, some of them killed, and with `tokens` half of them confined. Each reading must be exactly one release, and never an empty graph. |
| **P3** A term has one id, even if two loads add it at the same moment. | `releases` replaces two graphs in step, with the same new terms, and looks each term up again by its text. |
| **P3** Closures and cyclic joins are exact at their snapshot, even if a node's copy of a hierarchy is out of date. | `cycles`: triangles, squares, and closures forwards, backwards and with no fixed end, while the links change with every write. |
| **O** Further copies come and go, and cost no answer and no write. | `copies`: from one to two and back during storms. In between, a pause, an emptied disk, an old disk and `hard-case`. |
| **P1** A write is not lost while one copy survives, whichever disks are old or empty. | `last-copy`: three of a write's four voters go back in time, and the fourth is away, or is killed just after it has answered. `stand-ins`: each half of the voters starts with empty folders for the other half. |
| **P1, P2** Histories never mix, and a folder with another one is kept. | `fork`: a node or a zone gets the folders of a copy that has taken its own write, at once and again 20 s later, when the log has moved on. `drill`: a copy starts beside the original. |
| **P1** Two zones could each recover every acknowledged write. | `recover-copying` and `recover-missed-load`: a zone stops while another copies slowly. `stormy-power-cut` and `retire-power-cut`: every node stops, and a copy of each zone is recovered alone. |
| **O** A recovered zone answers, but takes no write alone. A recovery is refused while other zones answer. | `recover-alone`, `recover-in-error`. |
| **R** Damage in all zones at once is repaired, if each piece has an intact copy. | `damage-every-log`, `damage-every-replica`, `damage-identity`, and `recover-damaged-ordering` for a zone that is alone. |
| **I** A document is stored exactly or refused, and a part of a dump is never taken for the whole. | `documents`; `cut-copies`. |
| **P3** A `SERVICE SILENT` works for all rows or none, and a refusal fits some order of the commits. | `failing-service`, `race-refusals`. |
| **P5** Deep and wide queries crash no node. | `hostile-queries`. |
| Any number of faults at once. | `storm`, `disk-storm`, and the second half of the machines' timetable. |

**Promised, but not checked here:** TLS, and tokens sent as `Basic`; backups to S3; `explain`; limits for each client; compressed input; the rows that a `SERVICE` returns; terms of
megabytes; that writers are slowed rather than refused (429s are only counted); `recover` with reports from several machines, or `--undo`; disks that block; name servers; a power cut that drops what was not synced, on one machine; jumps of the monotonic clock; `union_default_graph`; changes of address, other than by `replace`;
a replaced process that restarts behind a cut; a confined loader that is dishonest; closures and cycles over more than a few thousand edges; that no request fails while copies change;
reads that fail in a file that is already open; files of an unknown format, other than `identity.json`; that keys belong to a token; the figures for speed;
more than 96 nodes or 69 million triples.

## It can fail

[Its tests](../../crates/checker/tests/doctored/main.rs) tamper with an honest history in one way after another, and require
each to be caught under the promise that it breaks. A run that did too little, or did not read everything back, fails too.
On real clusters it has caught one triple deleted from a million, an `fsync` that did nothing, a line cut from a dump,
a revocation that was skipped, and a stranger that had the cluster's name. On `04a5ad8`, `rivals` and `flood` fail, as they should. `unreadable` and
`recover-damaged` passed there, in one run each, so they have yet to show that they can catch a bug.
On `5773126`, `replace` finds two histories and lost writes (seed 7003), `recover-lagging` a recovery that is refused (7004), and `resume-half` a
resumption that needs no confirmation (7006). [The list of promises](verdicts.md#the-newer-checks-on-3cbfda1) shows what the faults of `disasters` and `requests`, and `documents`, find on `3cbfda1`.

## The runs

These are the earlier ones. [The latest](verdicts.md#the-runs) are in the list of promises.

The faults with `resume` in their names used `hexad cluster resume`, which has been removed. `restart-without-zone` and `lose-half` take their place.

Each row is one run. The main job is `--triples`, `--rate`, `--write-rate` and `--seconds`; **+** marks runs with the clients of `--also`. A stop is timed where at most one zone
is lost, and includes the clients' rest of 0.1 s (0.25 s on 96 nodes). Nodes have 256 MiB unless the row says otherwise.
[old-seeds.sh](../../crates/checker/old-seeds.sh) has the whole commands of eight; the others differ as their rows say.

On `b1ebc969`, built with LTO, **none of the three seeds passed.** They ran two at a time on 20 shared cores, with a load of 190 to 380, and their stops were not traced. No older build ran beside them, so they cannot show whether this one is worse.

| seed | longest stop of reads | verdict |
| --- | --- | --- |
| 2003 | 10.65 s | **2 s broken** nine times, and only 15 of its 29 faults fitted into the main job, of which half was refused or failed. No other promise was broken. |
| 5005 | 8.95 s | **2 s broken** four times, and two fifths of the main job were refused or failed. No other promise was broken. |
| 1003 | | Stopped unchecked after seven minutes. |
| 2003, shortened to 10 million triples, six kinds of fault and 100 s, on eight idle cores | 4.91 s | **2 s broken** in 2 of 12 faults: `kill:node` during the load (2.42 s), and the last `pause:leader-zone`. The other ten stopped reads for 0.74 s at most. 597 of the main job's queries were refused. |

An earlier run of 2003, on a6ef1aed with the first version of [the line](../a-lost-zone.md), was stopped before its verdict, at a load of up to 420. Over half of its main job had failed.

On `1b3696b`, built with LTO, seeds 5005 and 1003 **passed** once each, with `--timed` and with CI running beside them. The runs just below were built without LTO, on a machine with a load of 120 to 260.
One pass of each does not show that [I1](../bugs/i1-fault-on-busy-cores.md#the-latest-runs) is cured.

With [cheaper scans of small graphs](../bugs/i1-fault-on-busy-cores.md#scans-of-small-graphs) on `ba931b4`, seed 5005 was run once, on a machine as busy as below. It **broke the 2 s** in 2 of 21 faults, with stops of reads of 2.79 and 3.38 s.
Both were the `no-calls-in:zone` that follows `hard-case`, and the next longest stop was 1.82 s. The run was stopped unchecked, ten minutes after its last fault. So these figures come from its history and not from the checker's verdict, and no other promise was judged.

With [the changes for an outage's backlog](../bugs/i1-fault-on-busy-cores.md#the-backlog-of-an-outage), and the checker of `bfb194b`. Each row is one run, with `--timed` and optimised without LTO.
The eight cores were not those of an idle machine: its other 24 had 120 to 260 threads waiting. *Turns* is `7e62cd0` with those changes. *Gaps* is `c210d91` with them, and with longer gaps between commits that were not kept.

| build | seed | longest timed stop of reads, writes | slowest export | peak MiB | verdict |
| --- | --- | --- | --- | --- | --- |
| gaps | 5005 + | **3.27**, 1.65 s | 129 s | 107 | **2 s broken** in 7 of 23 faults; no other promise was, and it was read back whole |
| turns | 2003 | 1.85, 1.15 s | 111 s | 103 | passed |
| turns | 1003 | **2.22**, 1.06 s | 136 s | 104 | **2 s broken** once, in `mute:node`; and **two 503s named neither a shard nor the log**; read back whole |
| turns | 5005 + | **4.24** s for reads | | | **2 s broken** in 6 of 23 faults; stopped unchecked after its last timed fault |

Those 503s came from nodes whose disks were full, and said that the answer could not be spooled. That was a 422 until `cadf456`, and is a 429 since `e8b2178`. The stop came in a spell of slow joins, none of which an outage had held up.

Four runs before these were profiled, and were stopped unchecked. On `bfb194b`, seed 5005 **broke the 2 s** in 3 of 18 faults (3.07 s), while the kernel's settings were varied for part of the time. Its load with other faults **broke it** in 2 of 23 (2.17 s).
Two experimental builds had that load too, and **broke it** in 9 of 32 faults (3.32 s) and in 1 of 36 (2.07 s). Only the first of the two had `hard-case` among its faults.

On `2101ca3`, which has both changes for I1, with the checker of `eef1912`. It was run once, with `--timed`, optimised without LTO, on eight cores of a machine whose other cores were very busy.

| seed | longest timed stop of reads, writes | slowest export | peak MiB | verdict |
| --- | --- | --- | --- | --- |
| 5005 + | **4.69**, 1.74 s | 94 s | 153 | **2 s broken** in 3 of 23 faults; no other promise was, and it was read back whole |

On `51750b2` with [the two changes for I1](../bugs/i1-fault-on-busy-cores.md), `06527a1` and `a255e96`, and none of those that came between. Each seed was run once, with `--timed`,
optimised without LTO, on eight cores of a machine whose other cores were busy. All three were read back whole.

| seed | longest timed stop of reads, writes | slowest export | peak MiB | verdict |
| --- | --- | --- | --- | --- |
| 5005 + | 1.48, 1.09 s | 113 s | 129 | kept the 2 s, but **failed**: during `lose-shard` one query got a 504 that named no shard |
| 2003 | 1.54, 1.30 s | 103 s | 119 | passed |
| 1003 | 1.58, 1.34 s | 102 s | 129 | passed |

That 504 came after 6 ms. One in fifty of the roaming readers' queries has a `timeout` of under 20 ms, and the check of `lose-shard` did not allow for that. It [now does](../replaced-tests.md#the-checkers-queries-with-a-short-timeout-while-a-shard-is-lost).

Four runs before these were profiled, and were stopped unchecked. Seed 5005 **broke the 2 s** in 3 of 13 faults on `51750b2` (2.84 s, stopped after 320 s), and in 1 of 3 on `3cbfda1` (2.14 s, stopped after 110 s).
Two experimental builds had its load with other faults, and switched their changes on and off. They **broke the 2 s** in 15 of 58 faults and in 7 of 73.

Earlier, also with `--timed`, optimised without LTO, on eight cores of a machine whose other cores were busy. *Floor* is `66ebc1f` with [the floor of admission](../bugs/i1-fault-on-busy-cores.md).
The first run was profiled from time to time, and was sent a few queries from outside. Seed 1003 was not repeated.

| build | seed | longest timed stop of reads, writes | slowest export | peak MiB | verdict |
| --- | --- | --- | --- | --- | --- |
| `a8c96f9` | 5005 + | **4.40**, 0.84 s | 177 s | 134 | **2 s broken** in 7 of 18 faults; read back whole |
| floor | 5005 + | **3.80**, 0.88 s | 132 s | 138 | **2 s broken** in 6 of 15 faults; read back whole |
| floor | 2003 | **2.08**, 1.03 s | 148 s | 129 | **2 s broken** once, in `deafen:leader`; read back whole |

Between the first two, experimental builds had the load of seed 5005 with `pause:node,cut:leader,mute:node`, and were stopped unchecked. One **broke the 2 s** in 9 of 57 faults, and the other in 6 of 45.

On `2d7a9b3`, optimised without LTO, up to six runs at a time on twelve cores of a busy machine, and without `--timed`. Each began with six nodes and had
`--rest-ms 100`, `releases` and `cycles`. Those cores starved the loads, so most runs committed only a few dozen releases or fewer.

| seed | faults | other clients | writes acknowledged | answers checked | peak MiB | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 8001 | `short` | all but `late-keys` | 8,959 | 7,692 | 169 | passed |
| 8002 | `disks` | `graphs,rivals,tokens` | 17,068 | 14,969 | 110 | passed |
| 8003 | `changes` | `graphs,loads,copies,late-keys` | 63,072 | 55,292 | 151 | passed |
| 8004 | `operations,resume-without-shard` | `rivals` | 7,955 | 6,417 | 177 | passed |
| 8005 | `takeovers` | `graphs,tokens` | 16,827 | 13,820 | 89 | **failed** in its second fault, by a mistake in the checker |
| 8005 | the same, with that mended | the same | 28,587 | 25,392 | 120 | passed |
| 8006 | `copies:zone,copies:leader,stormy-split` | `graphs,tokens` | 8,437 | 7,690 | 90 | passed |
| 8007 | with `--copies=2`: `kill:leader,pause:zone,cut:leader,wipe:zone,roll-back:leader,hard-case,stormy-split,disk-storm:zone,recover` | `tokens` | 5,661 | 4,892 | 78 | passed |
| 8008 | `stormy-split,recover,storm,empty-majority,stormy-move,recover-damaged,revoke:leader,stranger:zone` | `tokens` | 7,859 | 6,347 | 62 | passed |

In seed 8005, `replace` counted four voters just after a resumption, and later waited for that number when there were rightly six. It now waits for six.

On `6753582`, unoptimised and with `releases` and `cycles` again, three more seeds passed: 9001 (`short`), 9002 (`replace:leader-zone,resume-half:zone,recover-lagging:node`)
and 9003 (`copies:zone,recover,roll-back:leader-zone`).

On unoptimised builds shortly before `2d7a9b3`, seeds 7001, 7002, 7005 and 7007 to 7010 passed, and **seed 7011 failed** (`46138b6`, `copies:zone,changes`). Two bulk loads left a node out during
a storm, and committed after it without giving that node their files. Half a second later the two other zones were lost, and `hexad recover` refused to drop commits 613 to 631.
A zone that lacks a load now [counts for no write](../bugs/b5-zone-that-missed-a-load.md).

On `2d7a9b3`, built without whole-program optimisation, each on a machine of eight cores and with `--timed`. Admission [has been made stricter since](../bursts-and-faults.md).

| seed | nodes, faults | verdict |
| --- | --- | --- |
| 1003 | 30, `large` | passed |
| 2003 | 30, `outages` | **2 s broken** once: 2.25 s, with one node killed |
| 5014 + | 30, as below, with `--load-triples 900000` and no `late-keys` | passed |
| 5005 + | 30, `large,stranger:leader-zone` | **2 s broken** fifteen times, for up to 4.31 s, and so worse than before. Its exports had not ended when we stopped it, so it was not read back |

With the [scheduler](../scheduler.md), as of `8f143e1`, each on a machine of eight cores, and all but the last read back whole. Its drafts broke the 2 s up to seven times in a run, and by more.

| seed | nodes, faults | longest timed stop of reads | peak MiB | verdict |
| --- | --- | --- | --- | --- |
| 5006 + | 6, `disks,changes` | not timed | 179 | passed |
| 1003 | 30, `large` | **2.40 s** | 147 | **2 s broken** once, with the leader cut off |
| 2003 | 30, `outages` | **3.77 s** | 139 | **2 s broken** five times, four of them by nodes that cannot dial out |
| 5014 + | 30, as below | **2.16 s** | 133 | **2 s broken** once; and no large load was in flight as a fault began, which the run requires |
| 5005 + | 30, `large,stranger:leader-zone`; stopped during its last reads | **4.30 s**, the whole fault | 146 | **2 s broken** three times; **one export broke off** after 600 s, and the other two took 535 and 542 s for 18 million rows |

On `d75ee6a`, without `--timed`, seeds 1, 2, 1007 and 6006 passed.

With six voters, on nine busy cores and without `--timed`. *A* is `059b465`. *B* is `1f3321d` with a draft of the new query scheduler.
*C* is `de1d74b` with the change of `5046afb`.

| seed | nodes, faults | build | verdict |
| --- | --- | --- | --- |
| 1 | 6, `short` | A, B | passed; `lose-shard` stopped the log, so no other shard served |
| 1007 | 6, `disks` | A, B | passed |
| 5008 + | 6, `revoke:node,revoke:leader` | A, B | passed |
| 5006 + | 6, `disks,changes` | A, B | passed |
| 6001 + | 6, `operations` | A | passed |
| 6002 + | 9; `unsafe-resume`, `lose-shard`, `cold-start`, `resume`, `stranger`, `unreadable`, `recover-damaged` | A | passed |
| 6003 + | 3; `resume`, `found-again`, `namesake`, `unreadable`, `recover-damaged`, `flood`, `storm` | A | passed |
| 6004 + | 6 with three voters, `lose-shard,unsafe-resume,hard-case` | A | passed |
| 6005 + | 6; `lose-shard`, `resume-without-shard` | A | passed |
| 2 + | 9, `lose-shard,cold-start:leader,unsafe-resume` | B | passed |
| 6006 + | 6, `operations,resume-without-shard` | B | **no reads or writes for the whole of one fault, 190 s** |
| 6006 + | the same | C | passed |

In seed 6006 on B, two frozen nodes woke after the cluster had been resumed without them. Every peer refused them, yet they were `ready`, and took 8 s to
find out and start again. By then the next fault had stopped another zone. With two voters away and two restarted, the log rightly waited. Nothing was lost.
A node took news from before the freeze for fresh. Now [only a quorum that it asks after waking](../../crates/log/src/client/contact.rs) makes it ready, and it acts on a refusal.
In the one run on C, all four nodes that woke found out within 0.2 s of the first refusal. That run's faults came in the same order, but several struck other nodes.

On `db11d38`, before six voters became the default:

| seed | nodes, faults | main job | where | writes acknowledged | answers checked | longest stop of reads, writes | peak MiB | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5015 + | 96, the timetable, two power cuts, clock jumps | 20M, 200, 50,000, 240 | six machines | 168,712 | 153,142 | 1.64, 0.93 s | 125 | passed |
| 5014 + | 30; `stormy-move`, `stormy-split`, `storm`, `disk-storm:zone`, `full-disk:all`, `kill:leader-zone`, `pause:zone`, `cut:leader` | 10M, 50, 15,000, 300 | eight cores | 93,270 | 38,980 | **3.59**, 1.54 s | 127 | **2 s broken** four times, one of them with full disks |
| 1003 | 30, `large` | 30M, 80, 25,000, 400 | eight cores | 151,900 | 76,463 | **5.32**, 1.56 s | 122 | **2 s broken** eight times |
| 1007 | 6, `disks` | | idle | 42,484 | 40,436 | | 112 | passed |

All four were read back whole. Seeds 5014 and 5015 were new, and had no `late-keys`. Seed 1003 did much worse than on `d5fc52e`, below. The machine was also slower, by how
long the graph took to load, so one run of each cannot say how much is due to the change. In its first 21 s, which held one breach, seed 5014 shared its cores with the end of another run.

On `d5fc52e`. `312988d` then mended the stop with full disks, and `db11d38` the exports; nothing else differs. Seeds 5009 to 5011 were new.

| seed | nodes, faults | main job | where | writes acknowledged | answers checked | longest stop of reads, writes | peak MiB | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5010 + | 96, the timetable, two power cuts, clock jumps | 20M, 200, 50,000, 240 | six machines | 247,339 | 224,151 | **2.28**, 1.03 s | 142 | **2 s broken** in 1 of 8 faults; read back whole |
| 5009 + | 30, `large,stranger:leader-zone` | 10M, 50, 15,000, 600 | eight cores | 218,446 | 86,470 | **6.14**, 1.49 s | 127 | **2 s broken** four times; **a `timeout` overrun by 1.01 s; one export of three failed**; stopped before its backups were restored |
| 5005 + | the same | the same | idle | 293,858 | 155,030 | **2.08**, 1.09 s | 126 | **2 s broken** twice; **two exports of three failed** |
| 1003 | 30, `large` | 30M, 80, 25,000, 400 | eight cores | 237,630 | 124,116 | 1.94, 1.14 s | 117 | **no export ended in 600 s** |
| 2003 | 30, `outages` | 30M, 50, 15,000, 300 | idle | 116,847 | 107,004 | 1.24, 0.98 s | 129 | passed |
| 1007 | 6, `disks` | | shared | 48,123 | 39,046 | | 109 | **no reads while every disk was full** |
| 5002 + | 6, `all,stranger:zone,stranger:leader` | | idle | 78,156 | 71,269 | | 162 | passed |
| 5006 + | 6, `disks,changes` | | idle | 79,755 | 72,253 | | 172 | passed |
| 5011 + | 6 of 1,536 MiB; `short`, two more `hogs`, storms, `revoke`, `stranger`, `recover` | | idle | 60,022 | 58,688 | | 892 | passed |
| 5008 | 6, `revoke:node,revoke:leader` | | idle | 5,677 | 4,901 | | 83 | passed |

*Idle* is a virtual machine of six or eight cores that ran only the nodes and their clients; such machines vary in speed. *Eight cores* are those of a larger machine, whose
other cores were busy. The *six machines* were virtual, with six cores and 16 nodes each, and the clients on a seventh. Each power cut hit all six for 4 s, and dropped what was not synced.

**Were the cores saturated?** In seeds 1003, 5005, 5009 and 5014, yes: mostly 90 to 100%. On the six machines, no, though seed 5010 broke the limit too: their own counts were mostly 60 to 80% over ten seconds, and measured from
outside the busiest used 86% at one reading in each run.

### Earlier runs

None found a wrong answer, a stale snapshot or a node over its budget. [The journal](../independent-check.md) has what these and still earlier ones found;
one of the earliest lost acknowledged writes.

| commit | seeds | nodes | what failed |
| --- | --- | --- | --- |
| `312988d` | 1007, 5013 | 6 | nothing. A third run was stopped unread when the engine changed. |
| `919c7d5` | 5005, 5006 | 30; 6 | 2 s, six times, with stops of up to 4.91 s; damage stayed in replicas that had moved |
| `fe843e6` | 5001, 5002, 5004, 5007, 5008 | 6; 96 on six machines | a paused node accepted a revoked token; damage stayed in replicas that had moved |
| `aa00c28` | 4001 to 4003 | 6 to 50; 30 on six machines | nothing |
| `617960e` | 1003, 2003, 3001 to 3005 | 6 to 90; 96 on six machines | 2 s, in three runs, with stops of up to 3.03 s. The run of 96 was cut short before its read-back. |
| `4f85901` | 1, 1007, 2001 to 2003, 2006, 2007 | 6 to 30; 96 on six machines | 2 s, with stops of 6 s or more, and `bridge`; keys ran out. The run of 96 was cut short, and in two others not all faults fitted. |
