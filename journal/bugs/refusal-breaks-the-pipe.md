# A large request that was refused for its head got a broken pipe

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** Python's `urllib` posted 5 MB to `/sparql?timeout=x`, or to a path that does not exist, and got a broken pipe in place of the 400 or the 404. Nothing was changed, but the client could not know that.

**Cause.** Most clients write the whole body before they read. A node therefore [reads on](stalled-body-delays-its-refusal.md) after a refusal, but it did so only in some places. Elsewhere the body was dropped, and hyper closed the connection.

**Fix.** The body is only lent to the handler (`body::Lent`). If that drops it unread, it comes back to `guard::handle`, which discards it while the answer is sent.

**Cost.** Two small allocations for each request that has a body. As before, a client that is still writing 5 s after its refusal is cut off, and so is one that writes to a node which has not yet started to serve.

**Test.** hostile_clients: `a_request_that_is_refused_for_its_head_can_still_send_its_body`, which fails without the fix.

**Attempts to break it.** Up to 1,500 clients without a token had their requests refused by a node of 128 MiB, and then stalled, trickled, sent without end, sent tiny chunks or long trailers, or pipelined more and never read.
Every write and query beside them was served, and the node peaked at 89 MiB. Those that trickled were all gone after 7 s.
