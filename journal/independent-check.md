# The independent check

The simulation was written by the engine's authors, and shares their picture of what can go wrong. This check was
written from the promises alone. [runs/checker.md](runs/checker.md) says how to run it, and has the verdicts.

## How to know the right answer

| option | why not, or why |
| --- | --- |
| Search for a serial order, as linearizability checkers do | Exponential in the writes that are in doubt, and a run leaves up to 200. It says nothing about joins. |
| Infer dependency cycles from lists that are appended to | Finds anomalies without trusting commit numbers, but again checks no join. |
| Replay the writes into a second store, by commit number | A write that timed out has no number, so every later answer has many right values. |
| **Lanes and tickets** | Chosen; the others were not built. |

A lane has one writer, and its triples are a function of its version. Every query also returns the versions that it
read. So the check splits in two: are these the right versions for that commit, and are these the right rows for those
versions? A writer whose step stays in doubt abandons its lane, so doubt never piles up. Nothing is sampled.

Lanes never conflict, so they cannot show lost updates or write skew. Tickets do: each draw writes down how many came
before it. Commit numbers are the system's own claim, and are held against real time and against the tickets.

`INSERT DATA` is idempotent by nature, which would hide a key that is applied twice. Each step therefore inserts a blank node.

## Under the main job

Lanes are small, and their joins touch a few shards. The benchmark's are wide, and large clusters route them differently.

| option | why not, or why |
| --- | --- |
| Trust `hexad bench`'s own verdict | It samples 100 writes at the end, keeps no record of replies, and sees none of the other clients' commits. |
| A second oracle, over the recorded writes | A second evaluator of eleven queries, to check one that already shares no code with the engine. Not built. |
| **Record through relays; leave only the rows to the oracle** | Chosen. A write becomes one more change, with its key for a name, so the checks of order and of keys needed no new code. |

The job never inserts a triple twice, so the digest of the whole graph is a sum over the text of the writes. That catches one lost
triple in a million (seed 1101), which the oracle passed. On several machines the faults follow a timetable made from the seed, so that
no machine needs to command another.

## The promises that had been left out

A third reviewer listed the promises afresh. The clients for those that were unchecked are behind `--also`, with random numbers of
their own, so that every old seed is still the run that it was.

| promise | what was built | what was not, and why |
| --- | --- | --- |
| Graph Store Protocol, `CLEAR`, `DROP` | A *shelf*: a named graph that is a function of its version. All shelves share their triples, so a `DROP` that reaches too far, or not far enough, shows. | A lane in a named graph. An emptied lane cannot say its version, so shelves are matched by commit alone, and a 404 by real time. |
| A large load under faults | A shelf that takes turns at a load of three million triples and a `DROP`. | Timing faults to the main job's own load. It takes 5 to 25 s, and had mostly ended before the first kill. |
| Dumps and backups are one snapshot | A copy is sorted into the answers that it implies, at the commit that it names. The checks for answers then need no new code. | Comparing it with an export: under writes, no export has the same commit. |
| `timeout` | The client asks for `/health` every 100 ms while it waits, and judges only nodes that kept answering. | Excusing nodes by the list of faults. Storms and power cuts are in no list. |
| A key's tenth minute | Writes that nothing reads, sent again after 590 s. | Resending draws. One that waits at a paused node past the tenth minute may rightly apply twice. |
| A peer of another cluster | A node on a copy of a member's folder, with only the name changed. | An empty stranger, which would answer nothing even if it were let in. |

As a control on a real cluster (seed 5003), a script stood in for the binary. It cut one line from each dump and large load, skipped
`token revoke`, and gave the strangers the cluster's own name. The check reported 18 wrong answers, 28 doors that opened, and 426
requests that strangers served.

## Bugs that it found

None was a wrong row. The causes are inferred from the nodes' logs and the fixes' descriptions, not from the code.

**1. After `hexad recover`, writes were acknowledged from one zone while every node said `ready`.** Seeds 25 and 26.
The shuffle put another fault straight after a recovery. The emptied zones had joined, and in seed 25 already served
every shard, but votes were handed back one at a time, seconds later. The hard case then rolled back the only voter:
*the commits from 1283 on are lost or damaged on every voter*. Acknowledged writes were gone, and the cluster with
them. In seed 26 the nodes were ready before they held anything, so the next recovery found no data in their zone.
*Why it was there:* `ready` meant "holds all that is assigned to it", which is true of a node that has been assigned
nothing; and "a majority is two zones" is true only once there is a second voter. Earlier recoveries had passed,
because no disk was harmed so soon after. Fixed by `ced1d2b` (writes wait while a second zone has a member but no vote) and `a0bce0c`
(a node is ready once its zone votes and serves every shard). Both seeds pass since.

**2. A leader that could call out but not be called stopped a healthy node for 2.54 s.** Seed 24, on an idle machine; the
limit is 2 s. Other seeds took 1.3 to 1.6 s for that fault, and a plain kill, pause or cut 0.6 to 1.1 s. *Why:* its
heartbeats still arrived, so the followers began to time out only after it had itself timed out and stepped down. Dropping
packets in one direction does not show this, because TCP then stalls both ways; dropping the connections dialled in one
direction does. Fixed by `b2c1ff3`: the leader tells a follower to stand. The seed passes since.

**3. Bulk loads could starve a split for ever.** Seed 1, on two cores of a busy machine: *no shard splits while a load is
open*, after 60 s. A killed load stays open until it times out, and by then the client had killed another. *Why:* the
split waited for a gap, and nothing made one. Idle machines had shown waits of 26 and 38 s, which I saw and let pass.
Fixed by `2dc1daf`: a shard that waits to split holds back new loads.

**4. Reads stopped for up to 3 s after a cut, when writes were back within 1 s.** Seeds 41, 46 and 47, on idle machines. The first
few timed runs had passed; it took repeating the one-way faults, and 15 nodes. There were three causes, each found from the
log of a slow query:

- An attempt chose a replica that answered pings but had lost its feed, and waited a fixed 2 s for it to catch up.
- With five nodes in a zone, a query tried the cut zone's nodes one by one, with twice the patience each time.
- After those were fixed (`e763cd7`), seeds 46 and 47 still failed once each, as did the new seed 104. In the two that I traced, a
  query that began during the *previous* fault had carried its doubled patience, of up to 4 s, into the next (`d764961`).

*Why:* the limit had been tested on the log alone, where it held. Writes never broke it by these causes. All three seeds pass on `d764961`, with 1.29 s at worst.

**5. A request whose own `timeout` ran out while its body was being read got a 408.** Seed 51, on two cores, once. The client had
sent everything at once, so a slow node blamed the client; the interface says 504. Fixed by `e763cd7`.

**6. A split that was asked for during a move was refused with a 400.** Seed 205. A node had just returned from being dead,
all were `ready`, and its shard was on the move. Nothing was lost, but the command says that it waits, and the request was not at
fault. Fixed by `6802428`; the seed passes since.

**7. A 503 could name neither a shard nor the log.** Seed 1003: 191 replies said only that *node N cannot take part in the query*.
*Why:* only `lose-shard` had read the bodies, and there the query fails by another path. Fixed before `f13f898`; every 503 to the main job is now read.

**8. A query gave a shard up for faults that had ended.** Seed 1003: three queries that began in a storm got a 503 seconds after
it, with one node muted and a minute to spare. *Why:* a query kept blaming replicas that had come back. Until then a failed request had been no
violation, because the checker's own timeouts are too short to demand success; the main job's are not. Fixed by `ec2c64f`.

**9. The scrub never read a voter's ballot.** Seed 1007, which happened to damage that file of eleven bytes, on a running node; it
was still damaged three minutes later. Any election rewrites the file, which may be why earlier seeds passed. Fixed by `0c1e17b`, with
the test `the_scrub_writes_a_damaged_ballot_or_layout_again`. The node's identity file is still read only at a start.

**10. Under a backlog, a fault stops reads for more than 2 s. [Lessened](backlog.md), but [not gone](runs/checker.md#the-runs).** Seeds 1003, 2002, 2003, 3001 and 3002. On 30 nodes it happens when a fault comes a second
or two after a storm or a cut of everything: all nodes say `ready`, but the median read already takes 1.6 to 7 s. In seed 2003 the nodes gave up 1,127 attempts in twelve
seconds, most often for peers that were "silent" for about 140 ms, on saturated cores. On 96 nodes no earlier fault is needed. The checker's reader at each
node comes on top of the main job, and its small joins waited 1.1 to 1.8 s before each fault. The earlier runs had spare cores, and never saw this. Waiting for calm
between faults would make these seeds pass, and is just what the promise does not ask for. Seed 1003 gave 2.62, 1.88, 2.01 and 1.44 s on four successive builds,
so its passing on the last says little. A build in which false alarms raise a node's patience (`f6ccfcb`, since taken out) was run beside `617960e` on seed 2003, once, on a shared machine:
two breaches against five, and 15,564 failed attempts against 23,622, but a worst stop of 3.61 s against 3.01.

**11. Keyed writes have a bound that no document gave.** Seed 2002. After about 195,000 in nine minutes, on voters of 256 MiB, every keyed write
waited out its timeout and got a 429, for three minutes, until the oldest keys expired. Refusing is right, since forgetting a key would break a promise. The bound is now [7.6 times as high](idempotency-keys.md), and the refusal is immediate.

**12. A paused node accepted a revoked token.** Seed 5004, on real machines: once in 1,056 tries. The token was revoked while the node was
frozen, and a query with it was answered when the node woke. *Why:* the node looked in its own copy of the tokens, and only then caught up.
Sixteen more pauses and cuts on the same build found nothing (seed 5007), so a pass by chance would have said nothing about a fix. The fault `revoke`
aims at it: 20 doors opened on that build, for writes too, and none after `fa59e35` (seed 5008).

**13. Damage stayed in replicas that had moved or split.** Seeds 5002 and 5006, twice each. Such a folder was kept for ten minutes, for queries
that might still read it. It was not scrubbed, and every restart began the ten minutes again: one was still there after sixteen. Nothing wrong was served.
*Why it was not seen:* it needs a corruption soon after a move, on the node that gave the replica up. The check was left as it was;
since `98f548c` such a replica is scrubbed, and deleted early if it is damaged.

**14. With every disk full, no read was served.** Seed 1007, which had passed before, on `d5fc52e`. The disks fill some milliseconds apart. The leader could not write, and
handed over to a voter whose disk was about to fill; no election can be saved on full disks, so there was no leader until there was room. *Why it was not seen:* it is a race, and two runs of
the same fault on that build passed. Since `312988d` the leader stays unless a majority of the others can write.

**15. On saturated cores, long exports failed with no fault in force.** Seeds 1003, 5005 and 5009 on `d5fc52e`: six of nine exports. They got a 503 for a node that had been "silent for 600 ms", or broke off, or
ran out their ten minutes. *Why:* that build had capped a query's patience, to keep the 2 s; an export of minutes then met one false alarm after another. Seed 5005 had exported from all three zones on `919c7d5`. Since
`db11d38` patience grows with an attempt's age, and all nine exports of seeds 1003, 5014 and 5015 ended, the slowest in 173 s.

**Seen, and not a broken promise:** with 30 nodes and all the clients on eight cores, the full main job is an overload. Writes
then fell to 22,000 triples/s, and a storm with a split or a move took 117 and 152 s to settle (seed 2001).

## A test that was too kind

The differential test sent a request again, up to five times, after a 503, though it injects no faults. The W3C and Graph Store tests shared that code.
It could hide a bug. On a healthy cluster a 503 *is* the symptom of a lost batch, a needless election or a false alarm, and those come now and then: one that
struck one request in ten would have got through six tries once in a million. The message that it printed is shown only when a test fails. `0ea2b29` removes the
loop. The differential test then passed with a load average of 60 to 100, on 12 cores, and so did the W3C suite. Somebody else reviewed the change.

## The checker's own mistakes

Somebody else reviewed each correction but the third, which changes no check.

- It counted a retired node as one that had stopped serving (seed 23; all 494 reads of that node had failed, and
  seven of some 3,700 to the others), and with every disk full it timed no node at all. `5b8e453` names the nodes that should
  serve. The reviewer saw that it had also, by waiting, lost the overlap of a retirement with the newcomers' catching up;
  `cd24df7` put that back.
- It took a 413 for an update of over 3 MB, at a budget of 128 MiB, as a violation (seed 14). The interface allows it.
  `d49fba2` allows it too, for those updates alone.
- Its folder for copies of disks was too small for 30 nodes, which ended the first run of seed 1003. `741b10c` made it larger.
- It charged a node for the time that it took to connect. In seed 5004 an update with a `timeout` of 64 ms was acknowledged after 1.11 s, and the
  node's log of slow requests did not have it: probably a SYN was sent again. Since `919c7d5` the client connects first. The limit is the same. The
  reviewer noted that a node which leaves connections waiting to be accepted is no longer seen.

## Do the faults bite?

Killing a process keeps the page cache, so it says nothing about `fsync`. As a control, `fsync` and `fdatasync` were made to
do nothing, by `LD_PRELOAD`. One power cut of all six machines then gave 2,487 violations of durability (seed 34). On one
machine, `fail-sync:all` left a cluster that could not start again (seed 15). The real binary passes both.

My wrong guess: I expected the first violations from the hard case, corrupt logs and failing syncs. On their own they found nothing.

## The faults behind the known bugs

The checker passed on `3cbfda1`, which had over a hundred known bugs: its faults harmed one zone at a time, and its inputs were all sound. The sets `disasters` and `requests`, and the client `documents`, go further.
[The list of promises](runs/verdicts.md) has what each finds on that build, and on later ones.

A document from a failing source is just one more attempt at a shelf's next step, so it needs no rule of its own. A second history is made by a copy of the cluster on a network of its own, so that the recorded clients
never see it. Whether two zones hold every write is asked of copies of them, so that the run can go on.

Three older faults changed. `foreign`, `stranger` and `namesake` edited `identity.json`, which a node now [repairs from its copy](bugs/h4-damaged-identity.md). They now remove that copy too, and demand what they did.
