# What the independent tests of the second fixes found (open)

Each fix stays, since the bug before it lost data or gave a wrong answer. No further fix was tried.

| since | what happens | cause, and what to try |
| --- | --- | --- |
| 3070c080 | After a purge, a large update that takes over a fifth of its timeout can conflict with itself. | Only its fourth attempt numbers every term. Do that in the last that fits. |

**Tests.** These have none. Four regressions of df4a536d [are fixed](X21-replaced-or-rewritten.md).
