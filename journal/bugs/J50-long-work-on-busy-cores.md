# J50: work of low priority is slow on busy cores

Status: reproduced, and open

Found by: several runs on a shared machine.

**Cause.** Long work runs at a niceness of 10, and so gives way to other programs as it does to short queries.

**Attempt.** One node shared a core with three spinning processes, and sorted 300,000 rows, which takes 1.5 s of CPU. The niceness of its background threads was set from outside. One run each, in a development build, on a busy machine:

| niceness | the export, s | p50 and p99 of look-ups beside it, ms |
| --- | --- | --- |
| 10, as today | 15.5 | 9, 24 |
| 5 | 7.6 | 6, 25 |
| 0 | 5.4 | 8, 24 |

So a lower niceness mends this case, and costs nothing beside one long query. It was not adopted: beside [fifty](../hogs.md), short queries were five times quicker after the step that brought low priority, and that run was not repeated.
A process cannot raise a thread's priority again. What is left to try is to move the oldest long job to the ordinary threads while it starves.

**Test.** tests/known_bugs/J50-export-beside-busy-processes.py. It depends on the machine, so its outcome is only reported.
