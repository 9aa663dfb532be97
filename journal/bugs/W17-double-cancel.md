# W17. A double click cancelled two requests

- **Found by** the tester of the workbench.
- **How it showed.** Both running queries ended.
- **Cause.** The list was redrawn between the clicks.
- **Fix.** The second click of a double click does nothing.
- **Test.** `aDoubleClickCancelsOneRequest` in tests/clients/workbench_answers.cjs.
- **Cost.** None.
