# I3: writers got a 429 for having waited for a core

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** In seed 5005 of crates/checker/old-seeds.sh, 188 updates were refused although nothing lacked memory or connections.

**Cause.** An update's `WHERE` clause passed through the admission of queries. It was tried again after a refusal, but only 40 times.

**Fix.** It is no longer subject to admission. It waits in the scheduler's queues, within the update's own timeout.

**Cost.** Under lasting overload, updates take longer and can get a 504, and their work makes admission refuse more queries.

**Test.** `updates_that_outrun_the_cores_are_slowed_and_not_refused` in crates/node/tests/overload.rs. Seed 5005 has not been run again, and the checker still only counts these refusals.

**Attempts to break it.** Beside floods of queries on one core, no update was refused, but some `PUT`s and `POST`s at `/store` still were. A write there first asks whether its graph exists, and that was an ordinary query, in the
queue of its client's other queries. It now waits as a `WHERE` clause does (graph_store: `a_write_is_not_refused_for_want_of_a_core`, which fails without that).

The fix had also gone too far: a query with `stream=true` was taken for part of an update, and so was never refused. That is mended (overload: `streamed_queries_are_refused_like_any_others`).

Later attempts used ten kinds of write, with a token of the `write` role and a timeout of 60 s. None got a 429 beside 40 scanning clients on one core, nor when 8 or 30 other processes starved the nodes.
Nor did any when five nodes of six were frozen for up to 0.4 or 0.8 s at a time, with 30 ms in between. The five runs of the checker that were searched had two 429s to writers, both for memory.

But with freezes of up to 1.5 s, eight writes at `/store` got a 429 because "the commit log answers too late". An update tries again after that. The question whether a graph exists did not, and by reading nor did the check of a token.
Both [now do](../../crates/node/src/late_log.rs), so such a request holds its connection for longer. A form is taken for a write there, since its body has not been read. `a_write_waits_for_voters_that_are_late` has one request that tries again and one that does not, which is refused.
The server's two calls have `a_write_waits_for_late_voters_to_ask_whether_its_graph_exists` and `a_write_waits_for_late_voters_to_check_its_token`, which get a 429 without the retry. In three runs of that case with the change, no write got a 429. About three in ten got a 503, as many did before.

By reading, a write can still get that 429 after 40 tries, or when its timeout leaves no room for another. It then says that nothing changed, which a 504 could not.

Somebody else then tried to break those retries, and could not. Twenty-four clients sent `PUT` and `POST` with a blank node, so that a second application would show, while five nodes of six kept freezing for up to 1.5 s and four tokens were revoked.
In two runs with 662 writes, none was applied twice, no acknowledged one was lost, and none that got a 401, 429 or 503 was stored. All 339 requests that began after their token's revocation got a 401. None outlasted its timeout by more than 0.05 s.
Two writes got the 429, both with a timeout of 8 s, and none with 60 s did. One run of `bfb194b`, on busier cores, gave 24, and 11 of those had 60 s. `a_write_waits_for_voters_that_are_late` fails with the retries switched off.

**The same for memory.** When [quicker heartbeats](../elections.md) moved the simulation's random numbers, one update of that test was refused: forty times in a row, other updates had held the memory for its tasks.
An attempt that meets overload while other writes commit now uses up none of the forty, so such an update waits its turn within its timeout. Where nothing commits, it is refused as soon as before.
