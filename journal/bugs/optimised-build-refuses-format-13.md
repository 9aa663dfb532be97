# An optimised build refused every record in format 13

Status: fixed

Found by: the independent check's rolling upgrade from format 13, and CI's `beside-format-12`. It was never released.

**How it showed.** In a cluster of format 13, writes and `hexad cluster upgrade` were told that they need format 14. No data was lost. The build for tests did not show it.

**Cause.** `Record::since` got a second arm of the form `inner.since().max(CONSTANT)`. Rust 1.95 turned the recursion into a loop, whose disassembly returns 14 for the records that the source gives 13. It was not reduced to a small example.

**Fix.** The function iterates over a record's layers, and does not call itself.

**Test.** `.ci/run beside-format-12` runs an optimised build in format 13, and failed without the fix. A build with full LTO was tried separately, and took the writes and the upgrade.
