# After a recovery from a damaged log, `hexad log` gave an erased graph's commits to another graph

Status: fixed

Found by: reading, and then reproduced on real processes.

**How it showed.** A graph was written, dropped and purged. The log was then damaged, and the cluster recovered from its intact entries. The next IRI of the same bucket got the erased id,
so `hexad log` listed the two old commits under that IRI.

**Cause.** A log that begins again took its counters from the dictionaries and from the intact entries. A purge takes an id out of both. But the notes of who wrote what are carried over, and name graphs by their ids.

**Fix.** Every id that a kept note names counts as used. Notes are in three places:

| where | how |
| --- | --- |
| the voter's own Raft snapshot | Its counters are carried over with it. |
| later entries | Each note raises the counters past its graphs. |
| pages, which are blank nodes in the dictionaries | A report's highest ids include those that a page lists, also in a store that is being repaired. |

**Not chosen.**

- To carry over only the counters. If the Raft snapshot is lost, one later entry that stores a page still leads to all earlier pages. The second test has that case.
- To record the highest erased id in the layout or the manifest. That is a new format, and says nothing of earlier purges.
- To begin the list anew whenever there has been a purge. That gives up a record of authors which is still there.

**Cost.** A report decodes the label of every blank node once more. That was not measured.

**A mark for the id.** If the note that named an erased graph is itself lost, its id can be used again, and no list is wrong. But a [mark](S13-purge-empties-a-tokens-log.md) for that id may remain.
If the id goes to a graph that a later purge erases, a token whose prefix matched the first graph then saw the times and authors of the second one's commits.
That was reproduced by losing the Raft snapshot. A mark now holds only for the commits between two recoveries, within which no id is given out twice. So earlier marks no longer count for commits after a recovery, which `complete_after` allows for.
The test is `a_token_sees_no_commit_to_a_hidden_graph_that_has_got_the_id_of_an_erased_one`.

**Tests.** recover: `the_id_of_an_erased_graph_names_no_other_after_a_recovery_from_a_damaged_log` and `…_without_the_raft_snapshot`. None has a later entry or a damaged store as the only place that names the id.
