# SERVICE

Nothing here was timed. It is tested by the W3C's seven federation tests, by `tests/tests/federation.rs`, and by the
differential fuzzer, in which the cluster calls itself.

**Where it runs.** The node that took the request could make every call, but it would then see partial matches, which
it never does otherwise. So the call is an operator: the distinct values of the shared variables meet on some shards,
each sends its own as `VALUES`, 256 rows to a request, and the solutions are joined back like those of an `OPTIONAL`.

**Each row is sent with its number.** With `UNDEF` among the values, a solution can fit several rows, and joining it
back by value would count it once for each row that asked and again for each that fits. The number says whose it is.
That makes it exact to send *any* shared variable, with no analysis of what the pattern is sure to bind.

**The endpoint gets the user's own text.** The algebra has lost it: paths are unfolded into blank nodes, aggregates are
renamed, and a store's own magic predicates may depend on their order. The parser's guard keeps a copy of the tokens,
with IRIs written in full.

**Order.** There are no statistics on an endpoint. One that is written first in its group is called first, and any
other last, with all the bindings.

**Safety.** No endpoint is allowed until `http.services` lists it, redirects are not followed, and an answer is read
into reserved memory. One that does not fit is a 422 even under `SILENT`, because that failure is ours.

## What it does not promise

- A remote store is not part of our snapshot, and a retried query calls it again.
- A remote blank node is the same only within one answer, so one that appears in two requests counts as two.
- `SILENT` applies to each request: if one of several fails, only its rows go unextended.
- An answer is held whole, not streamed.
