# R6: a `DELETE DATA` stored erased text again

**Found by** a tester of history. A delete that changed nothing put the name back into every node's files.

**Cause.** The log numbered every term of a write, also those of its deletes, clears and reads.

**Fix.** After a purge, and from format 16 on, it numbers only what is inserted. The leader decides, since a node cannot know that a term is still unknown at the commit. The other terms get a temporary id from their hash, so conflicts are as before.

**Updates that read their own changes** numbered every term of their overlay. They now number those of its inserts, take their snapshot, and only then look the others up. A delete with a term that the snapshot lacks hides nothing.

**Large updates** leave out the deletes that have an unknown term. Just before the commit they look those terms up again, and send their hashes. The leader refuses if it has numbered one since, and the update runs again.
To count such a delete as a read, with a wildcard for the term, would have needed no new record. But a `DELETE DATA` would then conflict with every writer of its predicate.

**What is left.** Where tokens are limited to graphs, the names of graphs are still stored, or [S20](S20-drops-in-the-log.md) would return. Rather than fail, a large update still numbers such terms: those beyond half a record of hashes or its memory, and all after nine stale look-ups, or [three conflicts](large-update-conflicts-with-itself.md). So does [that of a limited token](second-attempt-betrays-a-term.md). A tombstone holds its number or date.

A name that a limited token may read has to be stored. Its `hexad log` must show the `DROP` alike whether or not a hidden triple uses that name, so it must show the name. And an erased name cannot be told from a new one, or it would not be erased.
The leader could skip names that no stored token may read. A token that is made later could then tell them apart, so that trades this bug for S20, and was not built.

**Test.** history: `requests_that_only_delete_or_read_erased_text_do_not_store_it_again` and `nor_do_large_updates_or_those_that_read_their_own_changes_store_erased_text`. `tests/known_bugs/R6-delete-stores-an-erased-graph.py` and `R6-limited-delete-stores-erased-text.py` are expected to fail.

**Cost.** After a purge, a large update runs twice if it deletes an unknown term that it or another write then inserts. `hexad log` does not name an unknown graph that such a commit has left as it was. A limited token that is added later can tell from that that the name was not stored then.

## The second fix, undone

210db606 has it, with its own account in this file. After a purge it left out every removal that would find nothing, and counted it as a read. All five scripts of R6 then held.

**What it broke.** A delete that is left out leaves no trace. So `hexad revert` of an earlier delete no longer got its 409, and brought back a triple that a later, acknowledged request had deleted too.
The independent check met that twice in one recorded run, and then in five requests: `tests/known_bugs/fixed/revert-beside-an-idle-delete.py`. By reading, it also let a limited token learn whether a term is stored.

A lost delete is worse than text that needs a second purge, so the whole commit is undone.

**The wrong guess** was that a removal which finds nothing means nothing. It may be left out only if the triple is in no snapshot that a revert could bring back, that is, in none since the purge.
A term without an id shows that, but a number, a date or an empty graph does not. A third fix must ask the kept history, and not only the latest snapshot.

## A third design, not built

The rule would be: after a purge, a removal is left out if its quad, or its graph, has no entry in any kept snapshot. That is safe for reverts, since a revert brings back only what some kept snapshot has. It was weighed in three places, and none closes the family.

| who asks the history | why not |
| --- | --- |
| The node that takes the update | No scan gives "in any kept snapshot", and no ordering begins with the graph, so each `DROP` would read all of history. The answer must still hold at the commit, so every `DELETE DATA` of a number becomes a read that can conflict. For a graph that the token may write but not read, that conflict tells of hidden writes, and without it a delete is lost. |
| The log's leader | It knows only recent terms and commits. An inline value has no entry in a dictionary whose absence it could check. |
| The replica, as it applies the delete | It can tell exactly, and nothing can race with it. But by then the log has stored the entry with the value or the name, and has numbered the name. |

A limited token's large update has a further obstacle, which is the same under any rule: whether its deletes were left out must not show in its counts, its conflicts or its list of commits.

So R6 stays. It stores only what a request has sent again after the purge, and a second purge erases that. Both fixes so far traded it for something worse.

## The fourth design, built

The sections above describe format 16. From format 17 on the rule is: **after a purge, only an insert stores a term or a value.**

The third design failed on one assumption: that an answer which must still hold at the commit has to be a read, which can conflict. It need not.
The shards vouch for one commit, and the leader for the inserts since. If it has a doubt, it answers as it does for a stale look-up of a term. The node then asks the shards again, and the update does not run again.
So no `DELETE DATA` can conflict, and a limited token sees nothing but time. The record holds the erased value, but only on its way to the leader. The entry does not.

| case | what happens now |
| --- | --- |
| a number or a date | The subject's shard says whether any of its layers has an insert of that quad, whatever hides it. Only if none has is the tombstone left out. So a delete that a revert could collide with is always stored, which the second fix got wrong. |
| a graph's name, where tokens are limited | It gets no id. The list of commits names no empty graph that a write only removes from, whether or not its name has an id, so S20 stays closed. If the name has an id, the clear still goes to the shards, and so still stops a revert. |
| a large update's unknown terms | Their deletes stay in its lists, under ids that have the terms' own buckets. They are sorted and counted like the others, and only not written. If a term gets an id before the commit, the lists are sorted again. |
| that of a limited token, or one with three conflicts | The same. Neither the counts, the rules on missing sources, the list of commits nor the number of attempts depend on what was left out. |
| a write that keeps going stale beside loads | It numbers only what it inserts, and otherwise tries until its timeout. |

A large update now looks its absent terms up just before it sorts. So it [no longer conflicts with itself](large-update-conflicts-with-itself.md), in either format.

**What is left.** Rather than fail, an update still stores what it names in these cases. A second purge erases that.

- A large one names more unknown terms than fit half a record as hashes, or its memory, or more idle numbers and dates than fit a quarter of a record. Only the excess is stored, unless the record is still too large.
- Other writes insert the very terms or triples that a large one deletes, and have made it sort again three times.
- Tokens are limited to graphs, and one update writes to more than 1,021 graphs. The list of commits then comes from what the shards have stored, so each name needs an id.
- The cluster is still in format 16, or the purge has not yet returned.

**Options that lost.** To list a graph if any kept snapshot has it would read all of a shard where runs have too many graphs to list. To hold rivals back by the hashes of the absent terms would end the second case, but a token could tell from its wait that a term is absent.

**Cost,** only in a cluster that has been purged. A delete of a number or a date asks one replica more, after the look-up of its terms. Where tokens are limited, so does any delete from a named graph, and a `DROP` asks the shards until one has a triple of the graph.
So the `DROP` of an empty graph whose name has an id needs every shard. `hexad log` does not name such a graph, and a limited token does not see that commit. Beside hundreds of loads, a delete of unknown terms can time out where it used to number them.

**A wrong guess.** The counts seemed independent of what was left out, but a shard without any file lost its count. The test of a limited token's guesses found that.

**Tests.** history: `idle_deletes`. replicas: `a_delete_that_was_idle_at_first_takes_what_is_inserted_before_its_commit`, which inserts at each of the delete's waits. `tests/known_bugs/fixed/R6-*`.
With the leader's check taken out, that test of replicas loses a delete. Both simulations of purges hold for the seeds 0 to 99. One purged cluster of three nodes was rolled from 7c73128f, with small and large deletes at each step; CI does not repeat that.

**A fault of that fix,** found by a reader who had not written it. The files of each pass over a large write's lists were named by the commit that it had looked at. A delete from 1,100 graphs sorts again with no commit between, and so waited 1 to 5 s for anybody's next one, or got a 503.
The passes are now counted. Test: `a_delete_from_more_graphs_than_a_note_lists_waits_for_no_other_commit`.
