# W13. Numbers and dates were cut off

- **Found by** the tester of the workbench.
- **How it showed.** Exponents were hidden, and two cells read as one value.
- **Cause.** Every literal was cut at the edge of its cell, which had no margin.
- **Fix.** Short typed literals wrap, and cells have a margin.
- **Test.** `aNumberIsNeverCutOff` in tests/clients/workbench_answers.cjs.
- **Cost.** Narrow columns make taller rows.
