# J5: a stump replaced a small graph

- **Found by** reading the journal, and reproduced by the test of known faults.
- **Showed** as 1 triple of 1,000, with exit 0, after `--replace` with a file or pipe that was cut between two statements.
- **Cause.** Graphs of up to 1,000 triples were exempt from the 90% rule.
- **Fix.** The exemption is gone. A cut in the last tenth [still looks whole](writer-that-cannot-be-seen.md).
- **Test.** `a_release_of_under_nine_tenths_replaces_nothing_unless_that_is_allowed`, whose end used to demand the loss.
- **Changed tests.** Three loads that shrink a small graph on purpose pass `--allow-shrink`. `a_graph_that_grows_between_its_count_and_the_commit_is_counted_again` begins with a graph of its release's size, so that the first count still passes.
- **Cost.** Removing one triple of nine needs `--allow-shrink`. A small release counts its graph again more often beside writers of that graph.
