# A delete with `SERVICE SILENT` hit every row once the endpoint reached its cap (fixed)

- **Found by** the independent test of [the check for cut answers](J31-source-that-cuts-its-answer.md).
- **How it showed.** An endpoint with a cap of 100 had 101 obsolete things. A clean-up that was joined with them deleted all 1,000 local rows, with a 204. With Virtuoso's `X-SPARQL-MaxRows`, that was so before that check too.
- **Cause.** A cut answer counted as the endpoint's failure, for which `SILENT` gives the one empty solution, which joins everything.
- **Fix.** Both checks give `Error::Capped`, which `SILENT` does not hide. The operator turns it into the usual 400, so nothing new is sent between nodes.
- **Not chosen.** Undoing the check leaves the loss with Virtuoso, and lets a `MINUS` over a cut answer delete again.
- **Test.** federation: `silent_does_not_turn_a_cut_answer_into_a_delete_of_every_row`. `an_answer_that_is_cut_without_a_sign_fails` had demanded the empty solution, and now demands the 400.
- **Cost.** A query with `SILENT` that got its own rows unjoined now gets a 400.
- **Unchanged.** An endpoint that is down, refuses or runs out of time has failed. There the standard demands the empty solution, also in a delete.
- **The second independent test** showed the same loss once the probe had used up an endpoint's quota. `SILENT` now hides no 429 with a `Retry-After`, at the cost that such a query fails. A bare 429 stays hidden, as `silent_does_not_mix_requests_that_worked_with_requests_that_failed` demands, so `probe-uses-up-a-quota.py` is expected to fail. The probe stays, since a cut answer that passes for whole is worse. The test is `silent_does_not_hide_a_rate_that_stays_used_up`.
