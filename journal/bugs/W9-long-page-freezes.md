# W9. A page of 1,000 rows froze the browser

- **Found by** the tester of the workbench.
- **How it showed.** Each step took 6 to 29 s.
- **Cause.** YASGUI measured and changed cells in turn, which computed styles anew for each, and it looked each up through DataTables.
- **Fix.** table.js measures all, and then changes all. For 600 rows of six columns, 2,276 computations of styles became 29, and 1.7 s of script 0.25 s. The 28 layouts by DataTables and the resizer remain: with their styles, 1.9 s on a busy machine.
- **What failed.** The guess that each cell cost a layout. A test that counted those passed without the fix.
- **Test.** `aLongPageIsNotStyledCellByCell` in tests/clients/workbench_answers.cjs.
- **Cost.** None.
