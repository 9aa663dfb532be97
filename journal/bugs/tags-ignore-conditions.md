# `/tags` and `/changes` ignored `If-Match`

- **Found by** the independent test of [the fix for reverts](revert-ignores-conditions.md).
- **How it showed.** A tag was made or deleted although the condition could not hold.
- **Cause.** Each route had to remember the check. Administrators' routes, `/log` and queries lacked it too.
- **Fix.** The layer that admits requests to those routes makes it, and so do queries. The service description and VoID had been missed, as the independent test of this fix found. A read may still have `If-None-Match`, which caches add.
- **Test.** `a_condition_on_what_has_no_entity_tag_is_refused` in tests/tests/history/changes.rs.
- **Cost.** Such requests get a 400.
