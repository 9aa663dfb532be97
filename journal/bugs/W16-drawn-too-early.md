# W16. Pages acted before they knew the store

- **Found by** the tester of the workbench.
- **How it showed.** After a reload a prefixed name opened an empty page. A query right after a token was pasted had 0 rows beside a ticked "All graphs".
- **Cause.** Neither waited for what the page was still asking the node.
- **Fix.** A search waits for the vocabulary, and a query for the switch.
- **Test.** `aSearchWaitsForThePrefixes`, `aQueryWaitsForTheSwitch` in tests/clients/workbench_answers.cjs.
- **Cost.** The first search or query may start some seconds later on a busy store.
