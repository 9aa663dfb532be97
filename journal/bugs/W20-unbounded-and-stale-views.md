# W20. A blank node had no page limit, and an earlier token's view stayed

- **Found by** the tester of the workbench.
- **How it showed.** All 20,000 members of a collection were drawn. Examples and Cluster kept what another token had seen.
- **Cause.** Neither was bounded or cleared.
- **Fix.** A blank node shows 20 values and a query for the rest. With over 1,000 it shows only the query, since SPARQL has no limit for each group. A new token clears the vocabulary, the labels, the cards and the answers of queries, and stops those that run.
- **Test.** `aBlankNodeShowsAPageOfItsValues`, `aHugeBlankNodeIsNotFetched`, `anotherTokenSeesNothingOfTheEarlierOnes` and `anotherTokenSeesNoEarlierAnswer` in tests/clients/workbench_answers.cjs.
- **Cost.** None.
