# A new bug: many threads that build long values take a small node to the edge of its budget

Status: tried

**How it showed.** One of the four tests in `tests/tests/memory/expressions.rs` failed once in about 50 runs. Its output was not kept, and the failure did not come again. The likely one is `long_values_that_wait_for_their_ids_are_reserved`:
with its query, 82 newly started nodes of 128 MiB, each with 256 shards and eight threads on three busy cores, peaked at up to 126 MiB. None was seen to pass the budget. Before [the fix](bug-long-expressions-in-many-tasks.md) they took up to 211 MiB.

**Cause.** Not established. By reading, `REPLACE` reserves its result once, but holds it in a string that doubles as it grows and is then copied. Every thread can be doing that at once.

**What was tried.** Having the allocator's guard look four times as often changed nothing, and was undone. Reserving for those copies has not been tried.

**Test.** That test is ignored until this is fixed. It nearly always passes, so it cannot be marked as expected to fail.
