# W20. A blank node had no page limit, and an earlier token's view stayed

- **Found by** the tester of the workbench.
- **How it showed.** All 20,000 members of a collection were drawn. Examples and Cluster kept what another token had seen.
- **Cause.** Neither was bounded or cleared.
- **Fix.** A blank node shows 20 values and a query for the rest, though all are still fetched. A new token clears the vocabulary, the labels and the cards. Answers in the editor's tabs stay.
- **Test.** `aBlankNodeShowsAPageOfItsValues`, `anotherTokenSeesNothingOfTheEarlierOnes` in tests/clients/workbench_answers.cjs.
- **Cost.** None.
