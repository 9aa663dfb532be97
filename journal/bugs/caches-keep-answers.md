# A cache in front of hexad gave out old answers

Status: fixed

Found by: a tester of the clients, with real processes behind Varnish.

**How it showed.** With Varnish's default settings, an `ASK` by `GET` was still true after its triple had been deleted.

**Cause.** Answers said nothing about caching, so HTTP let a cache keep them for a time of its own choice.

**Fix.** Every response has `Cache-Control: no-cache` (`handle` in `crates/server/src/guard.rs`).

**Cost.** A cache no longer saves any request, and a browser fetches the workbench's files each time.

**Test.** writes: `a_proxy_can_neither_keep_an_answer_nor_mistake_a_broken_stream_for_a_whole_one`, which fails without the fix.
