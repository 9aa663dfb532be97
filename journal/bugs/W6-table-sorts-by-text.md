# W6. The table sorted values by their text

- **Found by** the tester of the workbench.
- **How it showed.** One `NaN` gave 10, 100, 2.5, 9. Zones, years before 1 and long integers were misplaced, and short and long answers differed.
- **Cause.** DataTables guessed a type for each column, and the worker had a rule of its own.
- **Fix.** Both use order.js, which follows the node's sort key. Asking the node to sort would have run the query again, at another commit.
- **Test.** `aColumnSortsAsOrderByDoes` in tests/clients/workbench_answers.cjs.
- **Cost.** Upper case now comes before lower case, as in `ORDER BY`. An integer outside the range of its type sorts by value, where the node puts it last.
