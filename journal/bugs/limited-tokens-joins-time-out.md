# A limited token's joins and `LIMIT`s timed out

Status: fixed, but for huge products

- **Found by** the independent test of S19's fix.
- **How it showed.** Two queries that took an administrator 20 ms got a 504 after 15 s.
- **Cause.** Its plans took every string for rare. And its one order of rows needed all of them.
- **Fix.** Before a join, each pattern's matches in the token's own graphs are counted, up to 10,000 (`planner/guesses.rs`). Its order begins with a hash of a subject's term, so a `LIMIT` needs only [the first subjects](../paging.md#the-first-page). With an expression, that [told of hidden triples](failing-row-tells-of-hidden-iris.md), and is undone.
- **Test.** access: `graphs::a_limited_tokens_joins_start_small_and_stop_early`.
- **Cost, and what remains.** A stage for each pattern of a join, and a scan of one pattern for the first subjects. The two queries took 0.03 and 0.6 s in a development build. A `LIMIT` still times out if one subject has billions of rows, or there is no lead.
