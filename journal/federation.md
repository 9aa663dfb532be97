# SERVICE

Nothing here was timed. It is tested by the W3C's seven federation tests, by `tests/tests/federation/`, and by the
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
- A remote blank node is the same only within one `SERVICE`, so one that two of them find counts as two.
- `SILENT` applies to each request: if one of several fails, only its rows go unextended.
- Answers are streamed and may spill, but one in JSON whose head comes last must fit in memory.

## What went wrong

**Answers that do not add up.** Joined with 1,500 rows on four shards, three remote blank nodes counted as 24: each answer has labels of its own.
A `LIMIT` inside the pattern, or a `RAND()`, was likewise drawn anew for each request. The options were to refuse such queries, to send the
pattern without values, or to send all values in one request. Without values, `?s ?p ?o` would fetch a whole store, which many endpoints cut
short without a word. So it is one request: at once if the pattern's keywords leave the endpoint a choice, and as a second try if the answers
have blank nodes that the query reads. The first version took a 413 to mean that the request was too large. hexad itself answers 422, and `SILENT` turned
60,000 solutions into none. Now a large request that fails is followed by a small one, and the failure is hidden only if that fails too.

**Answers that the parser changed.** `sparesults` read the XML literal `" a "` as `"a"`, lost the text before a comment, and refused `CDATA`. Its next version
still trims, so XML answers now go through the XML reader that RDF/XML uses, which also notices a cut-off document. In JSON it refused any member after the bindings,
and with the head last it held every solution outside the budget: eight such queries took a node of 256 MiB to 323 MiB. A `serde` visitor now reads JSON, and fails on an `error` member.
Both readers block, so each answer gets a thread that is paid for from the query's memory. On the shared blocking threads, sixteen slow endpoints would stall the node,
and a temporary file would not free those threads either, since the parser also waits for the operator that takes its pieces.

**An endpoint that is named outside its group.** `?s :at ?e OPTIONAL { SERVICE SILENT ?e { … } BIND(…) }` never called the endpoint, while the same without the `BIND`
did: only variables that a pattern is certain to bind were passed into it. Now the variables of its endpoints are passed in too. Into a `MINUS` they are not,
because a silent failure would then remove every row, nor into a sliced subquery.

Those two, and then a `SERVICE` inside another, each got a check of their own, and each review found one more position in which `SILENT` hid a call that was never made.
The cause was that `SILENT` forgave an unbound endpoint at all. Now the operator fails on any row that has none, so a position that nobody thought of gives an error
instead of a wrong answer. The price is that `OPTIONAL { ?s :at ?e } SERVICE SILENT ?e { … }` is refused if some row has no `?e`; the specification leaves that case open.
One static check remains, of scopes in a pattern that is sent away, because there it is the other endpoint that would skip the call.
