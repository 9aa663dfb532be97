# A delete with `SERVICE SILENT` hit every row once the endpoint reached its cap (fixed)

- **Found by** the independent test of [the check for cut answers](J31-source-that-cuts-its-answer.md).
- **How it showed.** An endpoint with a cap of 100 had 101 obsolete things. A clean-up that was joined with them deleted all 1,000 local rows, with a 204. With Virtuoso's `X-SPARQL-MaxRows`, that was so before that check too.
- **Cause.** A cut answer counted as the endpoint's failure, for which `SILENT` gives the one empty solution, which joins everything.
- **Fix.** Both checks give `Error::Capped`, which `SILENT` does not hide. The operator turns it into the usual 400, so nothing new is sent between nodes.
- **Not chosen.** Undoing the check leaves the loss with Virtuoso, and lets a `MINUS` over a cut answer delete again.
- **Test.** federation: `silent_does_not_turn_a_cut_answer_into_a_delete_of_every_row`. `an_answer_that_is_cut_without_a_sign_fails` had demanded the empty solution, and now demands the 400.
- **Cost.** A query with `SILENT` that got its own rows unjoined now gets a 400.

## The probe used up a quota

- **Found by** the second independent test. An endpoint allowed two requests a minute. The probe for a cap took one, `SILENT` hid the next one's 429, and the delete hit all 200 rows.
- **Cause.** To the standard a `SERVICE` is one call. hexad makes several: batches of values, probes, and all of them again after a conflict. So a failure may be its own doing.
- **First attempt.** `SILENT` hides no 429 with a `Retry-After` (`silent_does_not_hide_a_rate_that_stays_used_up`). That left a bare 429, and the 503 or 403 that other limiters send.
- **Fix.** An update's queries name the endpoints that have failed silently. If its changes have a delete or a clear, it commits only if each of those is out of reach: not allowed, or taking no connection. A single call would have failed there too. Nothing new is sent between nodes.
- **Not chosen.**
  - A list of statuses: a limiter can send any, or close the connection.
  - Refusing only if the endpoint has answered this update before: the probe of an earlier update or query, on any node, uses up the same quota.
  - Ignoring `SILENT` in updates: that refuses those that filter the unjoined rows out, and those whose endpoint is down.
  - No probe: a cut answer that passes for whole deletes too, under a `MINUS`.
- **Tests.** federation: `a_quota_that_the_test_for_a_cap_has_used_up_costs_no_triple`, and `a_delete_goes_on_without_a_silent_endpoint_that_is_out_of_reach` for what must stay.
- **Cost.** An update that deletes now gets a 400 also if the endpoint is really broken but takes connections, as behind a proxy, and even if the delete does not depend on it. That departs from the standard, on the safe side. A `HEAD` goes to each failed endpoint.
- **Unchanged.** Queries, and updates that only insert, get the empty solution. So does a delete whose endpoint is down, and a firewall that enforces a quota by refusing connections looks just like that.

## Which endpoints are out of reach

- **Found by** the independent test of that fix. With a certificate that was not trusted, a joined delete still hit every row. And beside a host that answered no packet, a sound delete got a 400.
- **Cause.** The HTTP client counts a failed handshake as a failure to connect. And it gave up on a silent host after 30 s, where the `HEAD` had 10.
- **Fix.** Only the errors of a look-up and of TCP count.
- **Tried, and undone:** calling a host dead after 10 s without a packet. Its independent test filled a live endpoint's listen queue, and the delete hit every row (`alone/silent-service-with-a-full-queue.py`). A client cannot tell the two apart, and a 400 is the lesser harm.
- **Not chosen.** A bare TCP connection would go round `https_proxy`. The client's own limit on connecting covers the handshake too, so a busy endpoint would pass for a dead one.
- **Tests.** federation: `an_endpoint_that_fails_in_the_handshake_of_tls_is_not_out_of_reach`, and `silent-service-on-a-dead-host.py`, which is expected to fail.
- **Cost.** A firewall that enforces a quota by refusing connections looks like a dead host. A dead host that drops packets gets the 400.
- **Also found, and left.** The 400 goes by what an update asks to remove, so it also meets a `DROP SILENT` of a missing graph, a delete of an absent triple, or an upsert that changes nothing. Those can be sent apart. `idle-removal-beside-a-silent-service.py` shows them, and is expected to fail.
- **Left too,** from the independent test of the last change: a dead proxy, or a name server's failure, counts as the endpoint's (`silent-service-behind-a-dead-proxy.py`). A host that drops packets gets its 400 only after 101 s. No fix was tried.
