# J31: an answer that its source has cut is taken for whole (partly fixed)

**Found by** a tester of [the fix for cut downloads](c4-cut-off-load.md).

Virtuoso 7.2.5.1 was run with `ResultSetMaxRows=100`, on 2,496 triples. Each answer had the status 200.

| query | answer | header that tells |
| --- | --- | --- |
| `SELECT`, as JSON, XML, CSV or TSV | 100 rows | `X-SPARQL-MaxRows: 100`, which hexad heeds |
| `CONSTRUCT`, as N-Triples, Turtle or RDF/XML | 101 triples | none |
| `CONSTRUCT` of 50 triples, which is whole | 50 triples | none |

**Why a `LOAD` of an opaque URL cannot tell.** The cut answer has the same headers as the whole one, a right `Content-Length`, and a regular end. A source that holds only those 101 triples sends the same. So any rule that refuses the one refuses the other.

**Not chosen.** Refusing a round number plus one: the limit is any setting, and sound graphs have such sizes.

**Test.** `J31-source-that-cuts-its-answer.py`, which is expected to fail.

## `SERVICE`: fixed for a cap on solutions

- **Cause.** Only headers were heeded, and a proxy or another engine has none.
- **Fix.** After an answer of n solutions, `operator/row_caps.rs` asks for a product of `VALUES` with a few more. If that has n too, n is the endpoint's cap. Only then is the pattern counted, or asked for with an `OFFSET` if the endpoint cannot count.
- **Not chosen.** A count of every answer runs each pattern twice. It also differs from a whole answer if the data has grown or the pattern is random, so sound queries would fail. A last row as a marker needs an `ORDER BY`.
- **Test.** `federation::row_caps`. With Virtuoso 7.2.5 behind a proxy that drops its headers, three cut answers got a 400. Whole ones of 2, 100, 9,999 and exactly 10,000 solutions passed.
- **Cost.** One more request for each query, endpoint and node, and again when an answer outgrows the last product. It has about as many solutions as the answer, of one number each. A whole answer of exactly the cap fails if the data grows before its count.
- **What remains.** An endpoint that fails on the product is believed, [except by an update that deletes](J31-probe-gets-a-429.md), or those with SPARQL 1.0 or a limit on the rate of requests would break. A cap of one is not sought. A cut by time or bytes that leaves a well-formed document has no fixed length, and looks like data that changes.
- **Its independent test** found [a loss with `SILENT`](silent-service-at-its-cap.md), and two further costs:
  - The further request used up a limit of two a second, so the next `SERVICE` failed. A request now waits for a short `Retry-After` (`a_request_waits_if_the_test_for_a_cap_has_used_up_the_rate`). A limit with a longer one, or none, is still reached sooner than before, and `SILENT` hides one with none.
  - An `ASK` or a small `LIMIT` over a cut answer gets a 400, as it always did with Virtuoso's header (`J31-part-of-a-cut-answer-is-enough.py`, expected to fail). The operator does not know that a part would do. The check stays, since a wrong answer is worse than a refusal. Three fixes were weighed, and none was built:
    - A subquery with the `LIMIT` in the request fails at endpoints with SPARQL 1.0, which answer today, and `SILENT` would hide that.
    - Giving the rows first and the error after them helps only a reader that stops early. A `LIMIT` over a lone `SERVICE` sorts the whole answer, so that it fits the later pages. To stop that would trade a refusal for missing rows.
    - Asking again with a `LIMIT` after a cut needs the coordinator to tell a cut from other failures, which is a new error between nodes.

A `LOAD` whose URL shows its query is not checked. A cap counts solutions, which a graph does not show, and `http.load_from` may allow only that URL.

**A cap of one solution (KN30)** was spared the test, so that a look-up took one request. It is now tested too, which costs a query with such an answer one small request on each node that calls the endpoint. The first version treated it just like any other, and so refused the look-ups of an endpoint whose quota is used up. One solution is now in doubt only if the test's answer is cut as well. Test: `a_cap_of_one_solution_is_noticed_too`.
A cut by time or bytes still passes. A `COUNT` of every answer would show it, but would have the endpoint evaluate each pattern twice, and would refuse whole answers while its data grows. That was not built.
