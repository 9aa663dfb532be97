# A load that begins during a cold start does not wait

Status: fixed

Found by: [the check of format 14](../runs/check-of-format-14.md).

**How it showed.** While a cold start waits for a silent machine, `hexad load` exits with 1 after 4 s, with the 503 that names it. Nothing is loaded. P151 promises that it waits for `dead_after` and a minute, as it does
if the same machines fall silent under a node that keeps running. bca937f gave up in the same way.

**Cause, by reading.** `Cluster::connect_for` repeats its first calls only after a 429 or a timeout. `Patience` needs the layout, which those calls fetch.

**Fix.** It also repeats them after a 503, for as long as the endpoint answers `/health`, and says what it waits for. A node that waits cannot tell its `dead_after`, so the default counts: three minutes in all.
An address with no node, or a proxy with none behind it, still fails at once. Dumps, backups and restores connect in the same way, and wait too.

**Test.** `a_load_that_begins_during_a_cold_start_says_that_it_waits_and_then_commits` in `tests/tests/load.rs`. It replaces the script that was expected to fail, which passes unchanged.
