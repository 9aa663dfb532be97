# What the independent tests of the second fixes found (open)

Each fix stays, since the bug before it lost data or gave a wrong answer. No further fix was tried.

| since | what happens | cause, and what to try |
| --- | --- | --- |
| df4a536d | Tidying a missing staging graph lets its copy empty a graph. | `staging::follow` counts a target as filled by an operation that reads only that graph. The differential model has the same rule. |
| df4a536d | A timestamp that is inserted first lets an empty default graph replace a graph. | `is_inbox` takes any template for another source. Demand a copy from a graph with triples. |
| df4a536d | An empty inbox, and then a rewrite in place, gets a 400. | A graph that is refilled from the solutions that delete it counts as cleared. |
| df4a536d | A failed `LOAD SILENT` refuses updates that replace nothing from it. | `selected_by` pairs every graph that is read with every one that is written. A later emptying counts as a replacement. |
| 3070c080 | After a purge, a large update that takes over a fifth of its timeout can conflict with itself. | Only its fourth attempt numbers every term. Do that in the last that fits. |

**Tests.** `X21-other-spellings-of-a-copy.py` has the first, and `rewrite-after-an-empty-inbox.py` the third. Both are expected to fail. The others have none.
