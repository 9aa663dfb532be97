# Other clients are refused beside huge queries, a flood or a fault

Status: open

Found by: [the check of format 14](../runs/check-of-format-14.md#overload-and-faults-under-load), which has the figures.

**How it showed.** Beside one client's fifty huge queries, 300 others at half the top rate had failures in eight of nine runs. One flood cost them some on 99 nodes, and with short queries alone. At 70% of the top rate a fault
cost some in half of the runs. No checked answer was wrong.

Those runs kept only the counts. In two repeats of the first case on a busy machine, the failures that we read were 429s: "queries like this one have waited 147 ms for a core".

**Fixed in part.** [Three causes are gone](../hogs-and-faults.md). Failures remain beside a flood of short queries, and beside huge queries on 99 nodes of one machine. [Later runs](../early-refusals.md#overload-floods-and-faults) also had failures beside a flood of the varied mix, and in three of 22 faults.

[Two more are gone](../holding-floods.md): huge queries filled the memory, and a flood kept the cores full. [Failures remain](../runs/overload-on-six-and-99.md) on 99 nodes, and beside a flood of short queries on a busy machine.

**Test.** `scripts/overload --faults all` exits with 1. It needs an idle machine, and is not in CI.
