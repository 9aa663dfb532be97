# I3: writers got a 429 for having waited for a core

Status: fixed

**How it showed.** In seed 5005 of crates/checker/old-seeds.sh, 188 updates were refused although nothing lacked memory or connections.

**Cause.** An update's `WHERE` clause passed through the admission of queries. It was tried again after a refusal, but only 40 times.

**Fix.** It is no longer subject to admission. It waits in the scheduler's queues, within the update's own timeout.

**Cost.** Under lasting overload, updates take longer and can get a 504, and their work makes admission refuse more queries.

**Test.** `updates_that_outrun_the_cores_are_slowed_and_not_refused` in crates/node/tests/overload.rs. Seed 5005 has not been run again, and the checker still only counts these refusals.

**Attempts to break it.** Beside floods of queries on one core, no update was refused, but some `PUT`s and `POST`s at `/store` still were. A write there first asks whether its graph exists, and that was an ordinary query, in the
queue of its client's other queries. It now waits as a `WHERE` clause does (graph_store: `a_write_is_not_refused_for_want_of_a_core`, which fails without that).

The fix had also gone too far: a query with `stream=true` was taken for part of an update, and so was never refused. That is mended (overload: `streamed_queries_are_refused_like_any_others`).
