# A request that could not be parsed got an error without a body

Status: fixed

**How it showed.** A 414, a 431 and the 400 for a bad request line were not `application/problem+json`. That broke P84 of [the list of promises](../docs/promise-list.md).

**Cause.** hyper sends those by itself, before any handler runs, and has no setting for their bodies.

**Fix.** [The socket knows](../crates/server/src/unparsed.rs) when every answer on it has been flushed. What hyper writes then can only be its own refusal, and a problem with the same status is sent in its place.
It bears `Hexad-Refused`, like any other.

**Cost.** A few uncontended locks for each request. A client that pipelines a bad head behind an answer which it has not yet taken may still get the bare status.

**Test.** hostile_clients: `a_head_that_cannot_be_parsed_gets_a_problem_too`.
