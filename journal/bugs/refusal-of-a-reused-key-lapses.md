# A write that got a 422 for its key was applied later

- **Found by** reading [the fix that keeps refusals](refusals-are-forgotten.md).
- **Showed** on one node. A second request got a 422 eight minutes after its key was used, and its repeat a 204 as soon as the first use was forgotten.
- **Cause.** That refusal alone was not kept. Nor could it be: the log answers the withdrawal of a used key without an entry.
- **Fix.** It is kept like any other, and the record `WithdrawReuses` marks the key although it is used.
- **Not chosen.** Looking for a verdict with every unused key, which costs each keyed write another look-up.
- **Test.** log: `the_refusal_of_a_reused_key_outlasts_its_use`.
- **Cost.** Two commits for each such 422, and a record of format 16. A client that keeps repeating the request is refused until its first verdict expires.
