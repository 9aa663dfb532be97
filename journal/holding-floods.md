# Floods are held, and one client cannot fill the memory

**Problem.** [Beside a flood or fifty huge queries](bugs/others-refused-beside-hogs.md), other clients got 429s and missed their limits. And at three times their top rate, [37 to 59%](early-refusals.md#overload-floods-and-faults) of short queries were served.

Earlier runs kept one p99 for a whole phase. We now looked at each second, which tells the onset from the steady state. The trials below are single runs of 10 to 18 s with 300 clients at about half the top rate, on 2 million triples.
Six nodes had three cores, and 24 or 36 had four. **The machine was busy, and its speed drifted by up to a half,** so only large differences mean anything. The flood's own answers were not checked in them. [The measurements of the whole](runs/overload-on-six-and-99.md) are apart.

## Huge queries filled the memory

We had blamed the cores. But beside fifty huge queries on 24 nodes, the threads of low priority had under 8% of the CPU time. The pool for queries was about three quarters full, at 256 MiB and at 1 GiB alike, and the cluster sent 2.6 times as many messages as in the first seconds.
On small shards these queries never handle the 8 million rows that make an attempt long, so they took what short ones may. Beyond 60%, every new task starts with a sixteenth of its batch. **The others' own queries had become costlier, and overloaded the cluster.**

Now one client's large grants stop growing at 30% of the pool, if eight others are being served. The price is that such a client spills sooner. Treating a CPU hog's attempts as long would be less code, but they take their batches before any hog is known.

| 24 nodes; each line adds to the one before | others' median, ms: first second | later | short queries' p99, ms |
| --- | --- | --- | --- |
| before | 136 | 34–178 | 308 |
| a mark for each client's memory | 214 | 15–34 | 341 |
| a hog is found sooner, and rests longer, by how crowded the cores are | 222 | 18–22 | 272 |
| all its jobs give way while others wait 15 ms | 103 | 8–23 | 172 |

The p99 is the onset's, since the runs are short. Without the mark, finding hogs sooner or resting them longer did not help: the medians rose to 746 and 331 ms.
The last rule seemed to harm six nodes under a flood of short queries (273 ms against 82), since each tiny job changed threads. So a job now has one morsel first. That form gave 79, 7–13 and 130.

## A flood is held, not refused

A flood was refused once others waited 3 ms in our queues. But they pass it there, and were waiting 30 ms in the kernel's. And one with a fixed number of connections was never refused at all, as its queue stayed under 250 ms.

[Its queries now wait at the entry node](../crates/scheduler/src/pacer.rs), and the longer the others wait, the fewer may run. The rule that refused floods is gone: the line is judged like any other wait, by a tolerance of its own, so that a flood's surge is not held against the others.

The first three lines are from trial builds, whose limits differed a little.

| others' median in the steady state, ms | before | held |
| --- | --- | --- |
| six nodes, short queries | 25–32 | 15–19 |
| the same, from 300 connections | 43–51 | 20–26 |
| six nodes, varied mix | 24–31 | 15–19 |
| 36 nodes, varied mix, two runs | 19–49 | 10–32 |

On six nodes the flood is served about as much as before, but its median rose from 50 to 270 ms. On wide clusters some of its queries are refused only after 5 s in the line.

**Not kept.** Taking a client for a flood as soon as it has most of a node's queries in flight shortened the onset a little on 24 nodes. But floods share 256 keys, so innocent clients got 429s, and a page that sends twenty queries at once would be held too.
[The patch](variants/flood-by-queries-in-flight.patch) is that rule, written against the final code.

## What a refusal costs

With a temporary switch that refused everything, where a short query took about 850 µs:

| µs | in hexad | in the kernel |
| --- | --- | --- |
| after parsing, a task and a route | 33 | 27 |
| unparsed, at the door | 21 | 28 |

**So a refusal costs 6 or 7% of a short query, and not "a good part".** About half is the kernel's reading and writing of the socket, which is the floor. The door now also knows a cached plan's shape, so costly shapes get no task and no route. That can save 12 µs at most, and was not measured apart.
With a top rate that was searched for in the same layout, the build before these changes served 76 to 89%. The 37 to 59% had a given rate, a client on one core and a crowded host; we suppose that those explain the rest.

## What is left

**The onset.** Until a surge is told from a backlog, and some query would wait a second, everything is let in. A node of six needs about 0.3 s to tell a flood. One of 99 on nine cores sees ten to thirty queries a second, and needs seconds, or cannot tell at all.
Nodes would have to share what arrives, perhaps through the leader, which every query asks for its snapshot. That was not built.
