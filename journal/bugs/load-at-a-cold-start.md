# A load that begins during a cold start does not wait

Status: open

Found by: [the check of format 14](../runs/check-of-format-14.md).

**How it showed.** While a cold start waits for a silent machine, `hexad load` exits with 1 after 4 s, with the 503 that names it. Nothing is loaded. P151 promises that it waits for `dead_after` and a minute, as it does
if the same machines fall silent under a node that keeps running. bca937f gave up in the same way.

**Cause, by reading.** `Cluster::connect_for` repeats its first calls only after a 429 or a timeout. `Patience` needs the layout, which those calls fetch.

**Test.** `tests/known_bugs/P151-a-load-at-a-cold-start-gives-up.py`, which is expected to fail.
