# Bringing commits to a thousand replicas

**Problem.** A query waits until each replica that it touches has its snapshot, so a replica must hear of every
commit at once, even of those with nothing for it. At 100 commits a second and 1,000 replicas, that is 100,000
notices a second. And an idle cluster should cost nothing, so there can be no quick heartbeats to tell a dead
source from a quiet one.

## Asking, not being told

A replica keeps one question open: "what is there after commit N?" That is two messages for each notice where a
push would be one. In return a source keeps nothing about its replicas, a slow replica gets larger batches by
itself, and changing to another source is just asking somebody else. A push was not built.

Failure is noticed by demand. Queries tell a node that a commit exists. If its source has not delivered that
commit in 150 ms, the next source is asked as well, and the first answer wins. An idle feed is answered every
three seconds, and nobody minds if its source has died meanwhile.

## Directly, or through relays

Both are built, since small clusters need the first. `cargo run --release -p hexad-log --example commits --
FOLDER 999 50000 [100000]`: 999 logs in one process, five of them voters, on an otherwise idle virtual machine of
8 cores, with 1,000 snapshots a second. One run each.

| | messages/s in all | from the busiest node | wait for a replica, p99 | write p99 |
| --- | --- | --- | --- | --- |
| every replica asks a voter of its zone | 170,000 | 28,000 | 6.6 ms | 29 ms |
| a relay for every 18 shards in each zone | 171,000 | 2,800 | 6.7 ms | 24 ms |

In one process, a voter's work spreads over all the cores, so the times hardly differ. On real machines the
busiest node is what counts: it receives as much as it sends, and at 40 µs a message, 28,000 each way is more than
two cores of a voter that shares its machine. Relays are used above 48 replicas.

The first measurement with relays gave 11,500 for the busiest node, where arithmetic said about 3,000. A replica that
had once fallen back on a voter gave its relay another chance by asking both, and keeping the quicker. But a voter
is always one hop quicker, so replicas drifted to the voters and stayed. Nothing failed, so no test had noticed.
The relay was then asked alone, with a short patience (142d405), and [now in the background](silent-machines.md).

In the run with relays, 38 of 976 writes failed, and the tool did not yet say why. Five other runs with relays had
no failure. One process with 999 logs holds up to 19,500 of its 20,000 files, which is my guess. At b3bfff4 two of
three runs ran out of files before they began, and the third had no failure. That fits the guess, but does not prove it.

The table is from before e02a210, with which a large cluster's leader commits at most every 60 ms. In three runs
after it, messages fell from 171,000 a second to between 74,000 and 79,000. The price is in the writes, whose median
rose from 10 to 49 ms and whose p99 from 24 to 79 ms, and in the wait for a replica, whose p99 rose from 7 to 12 ms.

## A thousand processes

The log's idle cost was small from the start: 1,000 fresh nodes took 0.8 cores. After some wide queries they took
2.4, with no query running. Exchange connects every pair of nodes in a zone, which made 810,000 sockets, and the
accepting end of each woke every four seconds to see whether its caller had gone. That is quadratic, and no cluster
of a dozen nodes shows it. Likewise, every one-way message was followed by a ping, which costs nothing on a busy
connection, but triples the cost on one that carries a message every few seconds.

Now an idle connection does not tick, and a lone message relies on the kernel's `TCP_USER_TIMEOUT`. The two changes
were measured together; see [the figures](runs/scale.md#a-thousand-processes-on-one-machine).

| | before | after |
| --- | --- | --- |
| cores, idle after queries | 2.39 | 1.17 |
| cores, at 3 queries/s and 1,000 triples/s | 5.2 | 3.4 |
| "evidence count" alone, median | 1,368 ms | 517 ms |

**A voter's memory.** The busiest idle voter took 29 MB, against a target of 20. It has about 3,000 connections, and each had a read
buffer of 4 KiB. Now a socket is read onto the stack, and an idle one holds nothing (8d41f49). With the same commands on an 8-core VM
at b3bfff4, after the load and the queries, the leader took **14.7 MB** with 2,962 files open, and the median node 4.2 MB. One run, with
other changes in it too.

## The layout

A layout names every node, and goes to every node, so sending it whole at each change is quadratic. Every answer
from the log carries the layout's version, and a node that is behind asks whoever told it for the *changes*. They
thus flow down the same tree. A node saves the layout only when members, hubs, tokens or the shards' bounds change,
and not for each replica that moves.

## What still grows

- A feed that reads from the disk checks whole entries to find its slice. After a cold start, each replica that a
  voter serves makes it read the unsynced stretch of the log once more.
- The leader has a connection from every node, for snapshots and for reports of what is synced.
