# J65 and J83: the checker's timed seeds

Status: open; four more changes were tried. **No seed has passed three times.**

Found by: the checker. [congestion.md](../congestion.md) and [I1](i1-fault-on-busy-cores.md) have the earlier attempts.

**One stop, traced.** In seed 5005, node 21 was muted at 307.93 s, eleven seconds after a zone had come back on empty folders. A query that met it was hedged within 0.2 s.
Node 28's reader had sent a join at 307.92, which took 2.59 s, and its next took 1.25 s. That made the stop of 3.93 s. Joins had taken a second or two for ten seconds before the fault.

So the stop does not wait for the fault. [A build with tracing](../variants/stop-tracing-switches.patch) then showed what such joins wait for, in two spells of the same load:

- Small joins of over 0.2 s had 1 to 5 ms of CPU time at the median, and by the scheduler's estimate the slowest, of 1.5 to 2 s, mostly waited for cores.
- They were not on the background threads, as had been supposed. Of about 2,300 such queries, 19 jobs spent over 0.2 s there, and none a second.
- Queries' morsels had 1.4 of the eight cores. In a profile, the kernel had 39% of the samples.

**What was tried.** That build switched these in turn, every 3 s, for eight rounds. Faults went on, and fell unevenly on them, so only a large gain would show. None did.

| | the checker's joins: median, p90, p99 in s |
| --- | --- |
| nothing | 0.39, 0.90, 1.52 |
| a hog's jobs never move to the background threads | 0.27, 0.97, 1.92 |
| while short queries wait, those over 16 ms take turns at their entry node | 0.35, 0.86, 1.76 |
| the same for those over 64 ms | 0.54, 1.55, 3.35 |
| long jobs rest for 50 ms after each morsel meanwhile | 0.41, 1.32, 2.89 |
| the first, second and fourth together | 0.48, 1.23, 2.30 |

What is left is to make a query's messages cheaper, or to refuse sooner than P297 allows.

## The run of the seed

It had eight cores of its own on a busy machine, and was built without LTO.

| seed | build | verdict |
| --- | --- | --- |
| 5005 | 056c5d77 | **Two stops over the limit,** of 3.9 and 3.2 s, by its record. It was stopped during its last backup, so no answer was checked. |

Seed 1003 was not run again, and nor was 5005 after the fixes of [Y3](Y3-cold-connections.md).

**Test.** `tests/known_bugs/I1-a-fault-on-busy-cores.py` is expected to fail.

**Seed 2003 ran once later, on 60217a5e, and failed.** Reads stopped for 2.47 s when a zone was killed, and for 2.42 s when one was paused. It broke no other promise.
It was built without LTO. Its eight cores were its own during the faults, but the disk was shared with builds and other tests.
