# A request that could not be parsed got an error without a body

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** A 414, a 431 and the 400 for a bad request line were not `application/problem+json`. That broke P84 of [the list of promises](../runs/verdicts.md).

**Cause.** hyper sends those by itself, before any handler runs, and has no setting for their bodies.

**Fix.** [The socket knows](../../crates/server/src/unparsed.rs) when every answer on it has been flushed. What hyper writes then can only be its own refusal, and a problem with the same status is sent in its place.
It bears `Hexad-Refused`, like any other.

**Cost.** A few uncontended locks for each request. A client that pipelines a bad head behind an answer which it has not yet taken may still get the bare status.

**Test.** hostile_clients: `a_head_that_cannot_be_parsed_gets_a_problem_too`.

**Attempts to break it.** None did. A bad head was sent after `GET`, `HEAD`, a write and `Expect: 100-continue`, both pipelined and in turn, on HTTP/1.0 with keep-alive, and behind a thousand pipelined refusals.
It was also sent behind 39 MB of answers that were full of the text `HTTP/1.1 400`, and that were read late. Every answer stayed whole, and only the bad head got the new problem. TLS was not tried.
