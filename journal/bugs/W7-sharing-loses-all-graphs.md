# W7. A shared query lost "All graphs"

- **Found by** the tester of the workbench.
- **How it showed.** The link and the curl command counted 0 for 4,744.
- **Cause.** YASGUI made both, and knows nothing of the switch.
- **Fix.** sharing.js makes them. A link sets the switch for its window.
- **What failed.** Replacing the editor's method after the first tab was made: each editor binds its own copy.
- **Test.** `whatIsSharedReadsTheSameGraphs` in tests/clients/workbench_answers.cjs.
- **Cost.** None.
