# W9. A page of 1,000 rows froze the browser

- **Found by** the tester of the workbench.
- **How it showed.** Each step took 6 to 29 s.
- **Cause.** YASGUI measured and changed cells in turn, which laid the table out anew for each.
- **Fix.** table.js measures all, and then changes all.
- **Test.** `aLongPageIsDrawnWithFewLayouts` in tests/clients/workbench_answers.cjs.
- **Cost.** None.
