# W15. Data counted members twice, and cut a list without a word

- **Found by** the tester of the workbench.
- **How it showed.** 3,796 members for 1,898, and 999 graphs of 1,206.
- **Cause.** Counts were added over graphs. Blank nodes were dropped after the limit, so the list looked whole.
- **Fix.** Members are counted in the union. If that fails or takes over ten seconds, the page counts triples and says so. Lists keep blank nodes, ask for one row more, and are cut only after the default graph's counts are added.
- **Test.** `dataCountsAMemberOnceAndSaysWhereItStops` in tests/clients/workbench_answers.cjs.
- **Cost.** The list of classes may scan `rdf:type`.
