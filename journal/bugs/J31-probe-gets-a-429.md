# J31: a cut answer counts as whole if the probe gets a 429 (fixed for updates that delete)

- **Found by** the independent test of [the fix for `SILENT`](silent-service-at-its-cap.md).
- **How it showed.** A `DELETE … FILTER NOT EXISTS { SERVICE … }` removed 100 rows in place of 2. The endpoint cuts at 100, and allows one request a minute.
- **Cause.** An endpoint that fails on [the probe](J31-source-that-cuts-its-answer.md) was always believed.
- **Fix.** If any operation of an update can remove triples, its calls are planned as `Op::StrictCall`, new in format 16. After a failed probe, whatever its status, that asks for the `COUNT`, or else the `OFFSET`, and fails unless one confirms the length. So an endpoint with SPARQL 1.0 still serves a delete.
- **Not chosen.**
  - Failing queries and inserts too: such an endpoint could never give two solutions.
  - Having the shards report an untested answer: a new shape of every report, where this takes one variant.
  - Waiting out a long `Retry-After`: each request of the update could take a minute.
- **Tests.** federation: `an_update_that_deletes_does_not_trust_an_answer_that_could_not_be_tested`, and `a_quota_of_one_request_is_enough_to_read_or_to_insert` for what must stay.
- **Cost.** Such an update gets a 400 if the quota runs out at the probe, even if the answer was whole. An endpoint without `VALUES` gets up to two more requests for each answer.
- **What remains.** Queries, updates that only insert, and clusters before format 16 believe the endpoint. `J31-probe-gets-a-429.py` shows it for a query, and is expected to fail.
