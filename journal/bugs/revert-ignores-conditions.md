# A revert ignored conditions

- **Found by** a tester.
- **How it showed.** With `If-Match`, `If-Unmodified-Since` or `Content-Range` it committed. `/changes` ignored `Accept-Datetime`.
- **Cause.** Neither route made the checks that updates and queries make.
- **Fix.** Both make them.
- **Test.** `a_header_that_would_be_ignored_is_refused` in tests/tests/history/changes.rs.
- **Cost.** None.
