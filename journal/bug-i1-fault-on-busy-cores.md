# I1: on busy cores, a fault stops reads for more than 2 s

Status: not reached

**How it shows.** Seed 5005 of crates/checker/old-seeds.sh fails on 3cbfda1: reads stopped for up to 2.9 s. Answers stay right.

**Cause.** The scheduler ranks work within a node, but the kernel shares the cores evenly among nodes, and a `GET`, `CLEAR` or `DROP` of a small graph scans the whole store at foreground priority.

**What is left.** No fix has been tried, and the timed seeds, which need eight idle cores, have not been run again. The plan is to throttle background work by the delay that foreground work meets.

**Test.** tests/known_bugs/I1-a-fault-on-busy-cores.py, a short case that is expected to fail. It showed a gap of 2.5 s.
