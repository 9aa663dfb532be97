# A template with a blank node got a 422 at middling sizes

- **Found by** the tester of the core.
- **Showed** at 140,000 rows on nodes of 256 MiB, while 100,000 and 260,000 committed.
- **Cause.** The estimate that chooses between memory and disk left out the labels of the new blank nodes.
- **Fix.** It counts them.
- **Test.** `a_template_with_a_blank_node_commits_at_every_size`.
- **Cost.** Such updates go to disk a little sooner.
