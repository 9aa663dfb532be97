# Behind nginx, a streamed answer whose node died arrived as a whole one

Status: fixed

Found by: a tester of the clients, with real processes behind nginx.

**How it showed.** The node was killed during `hexad query --stream`. The command exited with 0, and had printed 16,167 of 4,000,000 rows.

**Cause.** nginx speaks HTTP/1.0 to its upstream by default. That has no chunks, so a stream ends with its connection, and nginx finished the answer properly.

**Fix.** Over HTTP/1.0, `stream=true` has no effect: the answer is completed first, and has a `Content-Length` (`Question::new` in `crates/server/src/answer.rs`).

**Cost.** Behind such a proxy the first row comes later, and the answer must fit in `spool_bytes_max`. `proxy_http_version 1.1` brings the stream back.

**Test.** writes: `a_proxy_can_neither_keep_an_answer_nor_mistake_a_broken_stream_for_a_whole_one`, which fails without the fix.
