# The workbench sorted `"300"^^xsd:byte` as a number

Status: fixed

- **Found by** the tester of the workbench. `ORDER BY` puts such a literal last, since it is not valid.
- **Cause.** The table checked only an integer's syntax.
- **Fix.** It also checks the range of each of the thirteen types.
- **Test.** `aColumnSortsAsOrderByDoes` in tests/clients/workbench_answers.cjs has values on both sides of the bounds.
- **Cost.** None.
