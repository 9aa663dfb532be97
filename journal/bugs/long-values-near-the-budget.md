# A new bug: many threads that build long values take a small node beyond its budget

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** One of the tests in `tests/tests/memory/expressions.rs` failed once in about 50 runs. It was `long_values_that_wait_for_their_ids_are_reserved`, as far as can be told: that failed again
with 129 MiB, on a node of 128 MiB with 256 shards and eight threads. The same text of 3 MB in `GROUP_CONCAT`, `MAX`, `ORDER BY`, `IRI` or a cast took such a node to between 130 and 150 MiB. A replacement that is `$1`
a million times over, which a query of 10 KB can compute, took it to 250 MiB.

**Cause.** The queries' pool, of 30 MiB, was never overdrawn. The rest was of two kinds, and every thread had its own:

- *Copies that nobody reserved.* A function's result was reserved once it existed, and only once, though it is moved as it grows and copied when it becomes a term. The reservation ended before the caller had stored
  the value. `GROUP_CONCAT` made two more copies. `REPLACE` split its replacement into a list that can be sixteen times as long as the text.
- *Freed pages.* The allocator kept freed pieces below 8 MiB until its guard saw the node near its budget. On busy cores, the guard may not run at all in the tenth of a second that such a query takes.

**Fix.** An evaluator reserves each result, its copy and the list of a replacement before it makes them, and keeps the reservation until the caller has the value (`crates/sparql/src/eval/work.rs`). `GROUP_CONCAT` appends in place,
and an aggregate reserves a long text before it takes it in. A thread that frees a piece of a 256th of the budget returns it itself, wherever the node stands (`crates/hexad/src/allocator.rs`). The two were not measured apart.
A batch that holds one long key or group is still copied on its way to the exchange, but only while its operator has it reserved.

**Cost.** Building a string of over 128 KiB reserves twice its length, so fewer threads can do that at once before a query gets a 422 or a 429. Nodes with less than 2 GiB take more page faults, which was not timed.

**Tests.** The test above is unchanged, and no longer ignored. `long_values_stay_within_the_budget_whatever_is_done_with_them` failed in five runs of five without the fix, with 181 to 250 MiB.
`crates/sparql/tests/reservations.rs` counts the allocations of thirteen expressions against their reservations, and fails without the fix.
In 165 runs on two or three busy cores, the first now took about 57 MiB, and 78 at most but for one run with 95, which was not traced. In 36 runs the second took 92 at most. More cores than three were not tried.

The first test's query was later sent 1,058 times to one node on very busy cores, which took 52 MiB in the median and 79 at most. The 95 did not come again, and is still not traced.
Since [tasks take turns](tasks-crowd-each-other-out.md), a refused query is no longer followed at once by the next burst, and 176 such queries took 48 MiB in the median and 63 at most.

**Attempts to break it.** Somebody else broke the budget with [hundreds of aggregates](many-aggregates.md), and with [text that is fetched from many shards](fetched-text-before-its-reservation.md).
Long flags, language tags, numbers and keys of NULs, and long partial aggregates on their way to other shards, stayed under 92 MiB. Its author had tried two things. Texts of 450 KB, which the allocator still keeps, took such a node to 71 MiB. Texts of 3 MB took a node of 512 MiB with 32 threads to 291.
