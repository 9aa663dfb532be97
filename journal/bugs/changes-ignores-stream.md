# A mirror could not pass a very large commit

- **Found by** a tester.
- **How it showed.** `/changes` answered 422 "try stream=true", also with that parameter.
- **Cause.** It always spooled.
- **Fix.** It streams when asked, through the same code as a query. It does not by default, since a client that ignores a broken connection would take a part for the whole.
- **Test.** `a_patch_that_no_spool_holds_can_be_streamed` in tests/tests/history/changes.rs.
- **Cost.** None.
