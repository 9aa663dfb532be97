# What the independent tests of the second fixes found (open)

Each fix stays, since the bug before it lost data or gave a wrong answer.

| since | what happens | cause, and what to try |
| --- | --- | --- |
| 3070c080 | After a purge, a large update that takes over a fifth of its timeout can conflict with itself. | Only its fourth attempt numbers every term. Doing that in the last that fits was tried and undone. |

**Tests.** See [that bug](large-update-conflicts-with-itself.md). Of four regressions of df4a536d, [the two losses are fixed](X21-replaced-or-rewritten.md), and the two needless 400s are open.
