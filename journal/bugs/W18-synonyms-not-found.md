# W18. The search missed synonyms

- **Found by** the tester of the workbench.
- **How it showed.** Neither OBO's `hasRelatedSynonym` nor the generated graph's `synonym` was found.
- **Cause.** Only two predicates were listed.
- **Fix.** It searches OBO's four, and up to eight of the store's predicates whose name ends in "synonym".
- **Test.** `everySynonymIsFound` in tests/clients/workbench_answers.cjs.
- **Cost.** None.
