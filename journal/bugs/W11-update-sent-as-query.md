# W11. Some updates were sent as queries

- **Found by** the tester of the workbench.
- **How it showed.** A 400 for `WITH rdfs:g INSERT …`, and after a byte-order mark.
- **Cause.** YASGUI's grammar stopped before it came to the keyword.
- **Fix.** The first word after the prologue decides.
- **Test.** `everyUpdateIsSentAsOne` in tests/clients/workbench_answers.cjs.
- **Cost.** None.
