# A request whose body stalled got its 504 five seconds late

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** A `POST` to `/sparql?timeout=1` that sent half of its body was answered after 6 s. That broke P41 of [the list of promises](../runs/verdicts.md).

**Cause.** A node reads a refused body for up to 5 s, so that a client which is still writing gets the reason and no broken pipe. It did that before it answered.

**Fix.** It answers at once, and a task reads the rest meanwhile. That goes for refusals of a token or for a limit too. The next request on the connection can now begin before that task has ended,
so a connection counts its waiting bodies. With the old flag, the end of one would have made a client that stalls in the next look busy.

**Cost.** None is known. The 403 for an unknown `Host` waited for the body until J81, and still does while a node waits to join.

**Test.** hostile_clients: `a_body_that_stalls_does_not_delay_its_refusal`.

**Attempts to break it.** Clients that wrote up to 300 MB before they read still got their 413 or 415, and so did slow ones with `Connection: close` or HTTP/1.0. A refused body that looked like a request was not taken for one.
Some other refusals had never read the body at all, which is [fixed](refusal-breaks-the-pipe.md).
