# W19. Cluster called running nodes unreachable

- **Found by** the tester of the workbench.
- **How it showed.** With four of six dead, all were "unreachable". With a stored token, a greyed "6 of 6 ready" stayed.
- **Cause.** A node's word for having lost the log is the page's word for no answer. The node's reason was dropped if the list of nodes failed.
- **Fix.** Such a node is "up, without a log". If only `/ready` answers, the page shows its reason, and no old cards.
- **Test.** `aNodeWithoutALogIsUp` in tests/clients/workbench_answers.cjs.
- **Cost.** None.
