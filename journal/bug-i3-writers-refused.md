# I3: writers got a 429 for having waited for a core

Status: fixed

**How it showed.** In seed 5005 of crates/checker/old-seeds.sh, 188 updates were refused although nothing lacked memory or connections.

**Cause.** An update's `WHERE` clause passed through the admission of queries. It was tried again after a refusal, but only 40 times.

**Fix.** It is no longer subject to admission. It waits in the scheduler's queues, within the update's own timeout.

**Cost.** Under lasting overload, updates take longer and can get a 504, and their work makes admission refuse more queries.

**Test.** `updates_that_outrun_the_cores_are_slowed_and_not_refused` in crates/node/tests/overload.rs. Seed 5005 has not been run again, the checker still only counts these refusals, and nobody else has tried to break this fix.
