# W12. A refused token was shown as a doubt

- **Found by** the tester of the workbench.
- **How it showed.** "May or may not have been committed" with a read token, or none.
- **Cause.** Every 401 and 403 was taken to leave an earlier sending open.
- **Fix.** It does so only if an earlier run is in doubt.
- **Test.** `aRefusedTokenLeavesNoNewDoubt` in tests/clients/workbench_answers.cjs.
- **Cost.** None.
