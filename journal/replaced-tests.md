# Fault tests that were replaced, checked by somebody who did not write the change

## The voters' rules, and damage

Each old test was read beside its replacement. None had to be restored.

| commit | test | verdict |
| --- | --- | --- |
| 51452c5 | log, `absent.rs`: four tests | As strict. The seeds and faults are the same, every request must be refused for as long as going on was allowed to take, and the end has exactly the acknowledged writes. |
| | repair, `absent.rs`: three tests | As strict; one now demands the 20 writes that it dropped. The wait lasts three requests, which is longer than the 4 s after which the old code went on. |
| | simulation: `cold_starts.rs`, the round `KeepVotersAway` | Stricter. Going on fails the run, and no loss is excused any more. |
| | replicas, `resume.rs`: 21 tests | The five that had to stay are in `absent.rs`, with the same faults, and so are the faults of two refusals. The other 14 need a resumption to have happened. |
| | checker: `cold-start`, `restart-in-outage`, `restart-without-zone`, `lose-half` | As strict: only errors for 12 s, the machines named, and writes unaided afterwards. |
| | checker: `unsafe-resume` (also in `.ci/run`), `resume-without-shard` (also in `old-seeds.sh`) | They tested the command. What remains of their faults is in `hard-case` and `lose-shard`. |
| 7f65403 | replicas: `the_only_copy_is_tried_again_for_as_long_as_reads_fail` | As strict. The old fault demanded B10, and is now in `replicas_that_each_have_a_bad_sector_come_back`. |
| | simulation: `disaster.rs`, `remains.rs` | Stricter on the whole: a refusal for a damaged ordering now fails the run. Undoing the storm's flips excuses only a dictionary with no second copy. The judge asks the store's own code what can be repaired; `a_repaired_store_has_every_snapshot_that_the_damaged_one_had` checks that against a model. |
| 9cb1458 | log: `voters_that_have_all_lost_a_record_do_not_go_on_without_it` | As strict. It demanded A9 whenever its random bits fell in different records. That fault is in `holes.rs`, where every write must come back. |
| | `damaged_files_are_kept_for_as_long_as_there_is_no_good_copy`, `a_report_on_a_damaged_log_changes_nothing_…` | As strict. They damage both copies in `base`, and demand the same. |
| 088867e | simulation: `mistakes.rs` spares a stand-in folder | The test was wrong, and the change stays. In a cluster of one zone it overwrote the only replica of a shard, which nothing can survive. The folder is spared only there, only while the log has a leader, and only if the disk that would replace it has no run. Every acknowledged write is still demanded. This is from reading: seed 700140 no longer draws that run. |
| 928603a | | It changes no test. |

## Tests of long terms, unread streams and confined loads

Each was compared with 3cbfda1, by somebody who did not change it.

- backup: `long_lines_in_many_files_are_loaded_backed_up_and_restored_in_bounded_memory`. **As strict as it can be.** The input's lines
  still have 24 MiB, and the limit is the same. The terms have 2.4 MiB in place of 4, so the backup's lines have 14 MiB in place of 24.
  Longer terms are now refused (C13), so no store that this version fills can give longer lines. Only the restore of an older
  version's backup can, and no test measures its memory.
- load: `long_terms_are_merged_read_and_dumped_within_the_budget_and_longer_ones_are_refused`. **As strict.** The sizes, the limit and
  the exit status are the same. The refusal has other words, and the count of lines leaves out the dump's comments.
- hostile_clients: `streams_that_are_not_read_make_way`. **Stricter.** The crowd is eight in place of four, and nothing else differs.
- replicas: `a_confined_client_can_store_only_valid_triples_of_terms_that_exist`. **As strict.** The same five false objects must be
  refused as invalid, now at any list or at the commit. The last count still shows that none was stored. Files that nobody holds
  still must not commit; the answer is `TooFewZones` in place of `Wait`.
- replicas: `a_confined_client_cannot_spoil_the_dictionary`. **As strict.** Every bad list must still be refused. Each load is aborted
  after its assertion, and `Wait` has become `TooFewZones`.

## Two zones, histories and recovery

Each old test was read beside its replacement. Three had lost something, and have it back.

| commit | test | verdict |
| --- | --- | --- |
| b513654 | recover, membership, replicas' `recover_from`, `tests/machines.sh`, the checker's `recover-damaged` | As strict: only `--single-copy` is added. `an_old_copy_of_a_recovered_zone_…` keeps its four cases and has two more. |
| 7ea6b75, 1a554c0, a884ec1 | | They change no existing test's demands. |
| f854949 | replicas: `after_a_recovery_writes_are_in_two_zones_…` | Stricter. It has the same pace until the write, which must now be refused and leave nothing. Two zones must then recover a write, and not only have it in their logs. |
| | log, `loads/tests.rs`: three tests; replicas, `confined.rs` | As strict. Every refusal is kept, and the two cases that demanded B7 are refusals now. |
| | node: `a_drained_node_stays_until_the_only_replica_has_synced_what_it_had` | **Weaker, and made good.** It now hands the review the verdict that it used to test, and the new tests of that verdict had three zones. replicas: `the_only_replica_has_synced_what_a_retired_node_had_before_that_leaves` has one. |
| | checker: `recover-lagging` | The cuts and timing are the same, and loads now run. Where zone B has missed a load it may refuse, and zone C must then keep every write. B must still do so whenever C was cut off. |
| | simulation: `disaster.rs`, `releases`, the operator | Stricter: a further check at each recovery, fewer refusals excused, and loads beside the operator. |
| 250f24e | simulation: `two_zones::check` | The check, which was new, was wrong. It excuses one zone at most, and only if the recovery names a file that the simulation has corrupted there. |
| d9fc923 | replicas: `a_folder_from_when_the_cluster_had_shrunk_…` | As strict. It also demands the wait for node 4, and ends as before. |
| | simulation: `faults.rs`, the operator; node: two tests of the identity | As strict or stricter. `identity.json` is no longer spared, and the old refusals are still demanded once the copy is gone. |
| 58c2d23 | checker: `replace` | Stricter: six voters are demanded at `ready`, and not waited for. |
| fe20a60 | replicas: `a_recovered_zone_that_has_taken_no_write_…` | Old nodes that are starting now stop by design. But it had also stopped demanding that the recovered node refuses to start beside two that serve. **That is restored.** |
| 63e507f | log: `a_voter_whose_commits_the_others_went_on_without_stops_and_keeps_them` | Stricter in comparing the segments, and in a case with a trimmed log. But the first case had got that one's small segments too. **Its settings are restored.** |
| 6a2633d | load_operation: `a_compressed_download_keeps_its_charset_…` | As strict. The responses have a `Content-Length`, and the demands are the same. The refusal of one without it has a test of its own. |
| | server: `what_is_read_soon_after_a_pause_…` | As strict: the same notes and answers, through the changed calls. |

## The checker's forged identities (a1f5acc)

`foreign`, `stranger` and `namesake` edit a folder's `identity.json`. A node now repairs such an edit from `identity.copy` (H4), so they remove the copy too. They demand what they did before: the node stops, and
changes nothing. As strict, by reading.

## A log without its Raft snapshot (A9)

recover: `a_report_on_a_damaged_log_changes_nothing_and_a_recovery_from_it_must_be_asked_for` demanded `--roll-back` for a log that had lost both copies in `base`, and so demanded the bug. It now deletes the log's note
of its last sync too, so that a write may really be missing. Its demands are as they were.
Somebody who did not change it has checked it, by reading: it is as strict, and `the_entries_of_logs_that_have_lost_their_raft_snapshots_are_recovered` keeps the old case, with the stricter end that every write is recovered.

## A sampled estimate, the filling of disks, and the length of waits

Each was checked by somebody who did not change it.

- graphs: `the_size_of_a_cycle_is_estimated_from_a_sample` (6a71ae9). **The old test was wrong, and the change stays.** It demanded of two single random samples what nothing promises, and so failed by chance on code that was right. It is no fault test.
  The graph, the query and the factor of five are the same, and both kinds of estimate are still judged. It is as strict on an estimator that is mostly wrong, and **less strict** on one that is wrong in a minority of samples. It passed 25 times in a row.
- checker: `disk::fill` (2f725df). **The old code was wrong, and the new is stricter.** It gave an empty tmpfs the size 0. Tried by hand, such a disk took a megabyte without complaint, and could not be given a limit again. It now takes one page of
  4 KiB, which is the least that a tmpfs allows. A disk that holds anything gets the same size as before.
- The simulated tests in which voters must wait demanded refusals for 10 to 60 s, where the tests that they replaced went on for up to 200 s. Those of replicas, and four of the log's, now demand them for 180 s. The log's two
  tests of many seeds demand them for 60 s, which is as long as going on was allowed to take. That costs about a minute of CPU. The checker and the tests on real processes keep their shorter waits.

## The sampled estimate, again

graphs: `the_size_of_a_cycle_is_estimated_from_a_sample`. The median of nine, above, was less strict than the test before it, and is gone. [The sample now has a fixed seed](bugs/sampled-estimate-test.md), so the
first test's demands are back word for word: each single estimate, analysed and planned, is within a factor of five. They are made of the first graph and of seven larger ones, and the two estimates must now be equal too.
Somebody who did not change it has checked it: it is stricter than the first test. It passed five runs of five, and a like graph had one estimate in three clusters on 1, 2 and 24 cores, before and after a restart.

## Cold starts without a living member (B3)

Two tests demanded a cold start without members that were alive and could have been given a vote, which is [B3](bugs/b3-old-disks-of-former-voters.md). Their demands are the same, but those members are now given up or retiring first:
membership's `a_member_that_never_starts_in_the_copy_is_not_taken_from_the_original`, and the log's `every_voter_can_be_replaced_dead_or_alive`.

Both were checked by somebody who did not change them. Every assertion is as before, and the drill still fails if a node lets in a caller that it knows only by hearsay. But neither kept its old case, in which the absent members are
alive, with the stricter end that the cluster waits. Those cases are back as membership's `a_copy_waits_for_its_own_member_and_does_not_count_the_originals`, and the log's
`a_cold_start_waits_for_former_voters_that_could_get_their_votes_back`. With them the tests are as strict as before.

## A deposed leader's entries (L1)

Somebody who did not change them has checked these. The simulation's four judges are stricter than before: each has only lost an excuse. The first test had become weaker, since it no longer recovered
the undamaged folders, and asked only that their plan differ from the other. It now recovers and reads them too.

| test | change |
| --- | --- |
| replicas: `a_replica_syncs_nothing_of_a_term_whose_start_is_not_saved` | It demanded the bug: that a deposed leader's entries are kept if no store contradicts them. It now demands that the recovered graph lacks them. Then it deletes that leader's note from the same folders, which is the one case in which they are still kept, and demands the same as before. |
| simulation: `disaster.rs`, `operator/emergencies.rs`, `operator/mod.rs`, `releases/mod.rs` | Each excused a recovery that kept a deposed leader's entries, and the last required it. Now every commit that is kept must be the one that the clients were told of. `disaster.rs` keeps its excuse only for a plan with doubts. |

## Stores that a restart was taken to sync

recover: `sync_stores`, which sets up `machines_whose_logs_each_lack_entries_recover_every_write_from_their_reports` and `writes_and_a_load_after_the_lost_entries_of_a_split_and_a_load_are_recovered`. It restarted
the cluster, and took it that the stores had then synced every commit. Nothing promises that, and it had stopped happening. So the first test destroyed all three copies of an entry that no store had synced, and the recovery
was right to refuse. The cluster now runs with a short `flush_interval` until every replica reports the commit as durable, and then with the long one again. The damage and the demands are unchanged.
Somebody who did not change it has checked it: it is as strict. No document promises that a restart syncs the stores, and the later writes are still in the logs alone, since the first test demands a refusal without `--log-from`.
Both tests passed four runs of four on two busy cores.

## The checker's `fork`, on a node without a vote

**The old fault was wrong.** It stopped the copy straight after its write. A node without a vote has no log, so unless it had flushed, its folder was only an old one of the original's history. It rightly joined, and
seed 16002 failed. By hand, such a folder had the same bytes as before the copy started; after a flush it differed, and its node stopped. The copy now runs for 8 s more if a struck node has no vote.
The demands are the same, and so is the timing for voters.
Somebody who did not change it has checked it: it is as strict. The 8 s are more than twice the checker's `flush_interval`, and if they were too few the run would fail, not pass. Three forks on nine nodes passed (seed 77).

## A recovery from a voter without its log

replicas: `a_load_that_the_stores_have_adopted_is_kept_without_the_log` demanded that a plan claims to keep everything although the only voter's log is gone, which is [a bug](bugs/lost-notes-hide-lost-entries.md).
It now demands that this is the plan's only doubt, and all else as before.
Somebody who did not change it has checked it, by reading: it is as strict, since it names the one doubt, and the plan must still reach the newest commit that was seen.

## Catching up with many shards

memory: the two tests `a_node_with_many_shards_catches_up_…` could fail by chance in two ways, neither of which has been seen. They could take the number of the killed process for that of the new one,
and they took a 429 to their final count for a failure. They now wait for another number, and ask again after a 429. The workload, the limit and the count are the same.
Somebody who did not change them has checked them, by reading: they are as strict about memory and the count. A passing 429 no longer fails them, and a lasting one still does.

## A query that finds no core

differential: `closures_and_cycles_with_almost_no_memory` failed once, on two cores that several suites shared, with "queries like this one have waited 459 ms for a core". That 429 is what a node is meant to answer then.
`Endpoint::post`, which the differential and W3C tests use, now sends a request again after that one refusal. Any other 429, and every wrong answer, is a failure as before.
Somebody who did not change it has checked it, by reading: every answer is judged as before. It would no longer notice a needless refusal that passes, but a lasting one still fails.

memory: `the_rows_that_a_union_shares_are_freed_while_the_query_runs` failed once in the same way, at a load average of 200 ("waited 1495 ms for a core"). The query of stages.rs is now sent again after that one refusal too.
Its answer and its memory are judged as before. Somebody who did not change it has checked it, by reading: it is as strict. Only that 429 is sent again, and a lasting one still fails. What a refused try used counts in the peak, which can only add to the growth of the measured query.

replicas: `replicas_that_have_each_lost_another_run_of_the_dictionary_are_recovered` failed for 2 seeds of 40, in which a merge had made the two destroyed runs share terms. Those were then intact nowhere, and the refusal was right.
It now writes until the newest run of each replica holds one write. The damage and the demands are unchanged.
Somebody who did not change it has checked it, by reading: it is as strict. Its loop only sets the case up, before any damage, and both runs are still destroyed.

## A replica that missed a load

replicas: `a_zone_that_missed_a_load_counts_for_no_write_until_it_has_copied_the_shard` demanded a refusal while the restarted node copied. That node [now fetches the one small file](bugs/copying-again-and-again.md) at once, and the write is rightly taken.
The test now restarts it only once the file has gone from its peers, and demands all that it did. The old timing is in `a_zone_that_has_fetched_the_files_of_a_load_recovers_the_writes_that_it_counted_for`, where that zone must recover the write alone.

tests/known_bugs/P59-a-slow-node-copies-again.py passes, but gave the node 45 s of real time. `a_replica_that_misses_every_load_while_it_copies_needs_only_one_copy` takes its place: there the node is left out of every load, must be `ready` while they go on, and may copy only once.

graphs: `closures_with_no_fixed_end_are_exact` failed once on a very busy machine, with "queries like this one have waited 395 ms for a core". The queries of that file are now sent again after [that one refusal](#a-query-that-finds-no-core), and judged as before.

Somebody who did not change them has checked these three, by reading and running them.
The first is as strict: only its set-up waits, every demand is kept, and the old timing has a test that demands a recovery from that zone alone.
The second is stricter in its demands: no outcome of the script was an error, and it did not bound the copies. The new test has no freezes, no `--replace` and no real loader. fetch_faults.rs now has freezes and replacing loads, and the script still passes.
The third judges every answer and plan as before. It would no longer notice a needless refusal that passes, but a lasting one still fails.
`ready_replicas_that_are_late_with_a_commit_are_overload` lost only its mark as expected to fail.

## Lost runs after an aborted load

`several_lost_runs_are_written_again_although_a_load_was_aborted` (replicas) was expected to fail, and [now passes](bugs/lost-dictionary-runs-and-unused-ids.md). It keeps its case and its assertion, and has three more cases, in which one run survives.
Somebody who did not change it has checked it, by reading: it is stricter, since the case that had to fail must now give the exact graph.

## Dictionary runs with an inventory

`lost_runs_are_written_again_from_a_replica_that_is_ahead_although_a_load_was_aborted` (replicas) was expected to fail, and [now passes](bugs/lost-dictionary-runs-and-unused-ids.md) unchanged.

A dictionary run now ends with a page that the manifest has a copy of, so damage to that page loses nothing. Two tests of the store counted on every byte being needed:

- `a_dictionary_is_put_together_from_replicas_that_have_no_file_in_common` damages a run at some percent of its length. That is now a percent of its two tables, so the same pages are hit as before.
- `lost_hashes_are_not_guessed_if_a_term_has_two_ids` demanded a refusal for damage to any byte. It now demands a repair for the bytes of that page, and a refusal for all others.

The unit tests in `repair/rebuild.rs` went with the proof by counters. Their cases, a missing term, a wrong one and a term with two ids, are in the new ones there and in the store's `lost_runs.rs`.

Somebody who did not change them has checked these: they are as strict. Damage to every byte that a run had before must still be refused, and the highest ids are now compared where both sides had been allowed to fail alike.
With the text left out of the digest, or the order of a term's ids, the new tests fail.

## The checker's slow copies during a rebalance

`recover-copying`, `recover-missed-load` and `stormy-power-cut` restart every node with copies limited to 5,000 bytes a second, and then demand that all become `ready`. In seed 17006 two nodes had joined in the fault before.
The controller gave each a replica half a second before that restart, which at that pace takes far longer than the 180 s allowed. They rightly said `catching-up`, so the mistake was the checker's.
It now waits, before that restart, until no shard has been split, built or moved for 4 s, and fails if that does not come about. The pace, the limits and every other demand are the same. Seed 17006 then passed, with its faults in the same order.
Somebody who did not change it has checked it, by reading: it is as strict. The wait comes before the fault, draws no random number and can itself fail. These faults no longer restart the nodes in the middle of a move by chance, which `stormy-move` does on purpose.

## The checker's queries with a short timeout, while a shard is lost

With `--timed`, `lose-shard` demanded that every status given to a query for everything be a 503 that names the shard. But the roaming readers give one query in fifty a `timeout` of under 20 ms, and most others 1 s, while a node tries the replicas for
about 2 s before it gives up. `timeout` bounds a request, and its status is 504, so no system could keep both demands. In seed 5005 one such query got a 504 after 6 ms. That history does not hold the timeouts, so that this one had run out is an inference.

The history now holds each query's `timeout`. A 504 is accepted only if that very timeout had run out, and was under the 2 s for which a fault may hold up any request. It does not count as naming the shard. An early 504 is still a violation,
and so is one to the readers that allow 5 s or to the fault's own queries, which allow 20 s. No limit, timing, workload or seed has changed. `a_lost_shard_excuses_a_504_only_once_a_short_timeout_has_run_out` has each of these cases, and was seen to fail without the change.
Somebody who did not change it has checked it, by reading: the old demand was wrong, and the change stays. The recorded timeout is the one that was sent, and the excuse holds for no status but 504. An answer is still a violation, and some 503 must still name the shard.
It would no longer notice that a query with 1 s to spare gets a 504 where it could have had a 503, which nothing promises.

## The checker's repeated writes beside a replaced process

`replace` counted every success on the side of the replaced processes as a violation of P7. In seed 19004 a client there sent a write again with its key, 48 s after it had been acknowledged, and got the first commit's number, as P20 demands.
That takes no vote, and the leader, which had not yet stepped down, answers it from the keys that it has.

Such a success is now passed over only if that very write had been acknowledged before the cut, and gets the same commit's number. Every answer to a query is still a violation. So is a write that gets another number, one that
had only been sent before the cut, and one that the other side acknowledged after it. No limit, timing, workload or seed has changed.
`the_side_of_a_replaced_process_may_repeat_only_what_was_acknowledged_before_the_cut` has these writes, and was seen to fail without the change. The saved history of seed 19004 fails the old check and passes the new one; the seed was not run again.

Somebody who did not change it has checked this, by reading: it is as strict for P7. The one success that it now lets pass was a false alarm, since it tells the client only what had been committed and acknowledged before the cut.
The number and the time come from the same acknowledgement, and a call within the fault cannot excuse itself. If that acknowledgement is not the earliest, the check only gets stricter. A second commit still breaks P20 as well.

## The case of I1

tests/known_bugs/I1-a-fault-on-busy-cores.py is expected to fail, but no longer did, even on 51750b2. [Its replacement](bugs/i1-fault-on-busy-cores.md) has the same limit of 2 s, asks for joins where it asked for look-ups, and has writers.
It cuts off the leader alone, where the old one froze its zone and so freed a third of the core.

Somebody who did not change it has checked it, by reading and by running it. It stays, since it holds the system to the promise as the checker does, but **it does not prove that a fault is to blame.**

- The limit is the same, and it measures as the checker does: any spared node, only requests that began in the window, and no credit for a 429. That is stricter than the old case, which also counted look-ups that began before the fault.
- It is less strict in two ways. It watches for 4.5 s and not for 10 s, and no whole zone is lost, though that is what the promise names. Seed 5005 still has both kinds of fault.
- On `bfb194b` it showed the bug, at 2.74 s against 1.25 s before the cut. But a copy *without the cut* also reported it, at 2.03 s against 1.38 s. That was one run of each, on cores that had other work too.
  The case raises its load until something gives, so its check for calm does not keep plain overload out. It may go on failing once I1 is cured. Seed 5005 must decide that, and not this case.

## A file that the command's caller has open

published_data: in `a_file_whose_writer_has_stalled_replaces_nothing` the first stalled writer was the test itself, which was waiting for the command. So it demanded [the refusal of a finished file](bugs/d7-file-that-changes.md).
That writer is now another process, and the test holds the file open too. Every assertion is as before.
Somebody who did not change it has checked it, by reading: it is as strict about any other process. It no longer demands a refusal where the stalled writer is the command's own caller, which cannot be told from a caller that has finished.

## Lists of ids beside dictionary runs

`the_terms_of_a_load_that_was_open_are_left_out_however_many_later_ones_were_aborted` (store) was expected to fail, and [now passes](bugs/lost-dictionary-runs-with-many-gaps.md) with the same case and assertion.
Their set-up can now also remove the lists. The test with 30 aborted loads does that, and so still shows that the inventory alone is enough there.
`a_lost_run_is_written_again_although_other_runs_fill_its_gaps` and `a_lost_run_is_written_again_from_the_log_although_another_replica_has_terms_for_its_gaps` remove the lists too, so that they still need the guesses that they test.
Somebody who did not change them has checked these, by reading: the first is stricter, and the other three are as strict, since they keep their assertions and get no help from the lists.
A second such check agrees. The expected failure lives on as `a_run_with_many_gaps_is_written_again_although_its_list_of_ids_is_lost_too`, and the fix for cut notes only added tests.

## Which of a crowd of senders is closed

`a_crowd_that_has_begun_its_bodies_does_not_keep_a_new_client_out` (server) demanded that the first of three senders is closed for a new client. [The first are now spared](bugs/e9-prompt-client-closed.md), so it demands that the third is.
Its case is the same, and the new client must still stay.
Somebody who did not change it has checked this, by reading: it is as strict. It still names exactly one sender that must go, and still fails if all senders are spared, since the new client is then closed.
But the rule that it described [closed prompt clients that came later](bugs/e9-prompt-client-closed.md). Now that this is mended, the test is again word for word what it was, and demands that the first is closed.

## Dictionary runs that are known by their commits

The lists of ids [are deleted](bugs/lost-dictionary-run-and-its-list.md), and with them `a_scrub_writes_a_missing_or_damaged_list_of_ids_again` (store). The store's tests in `lost_runs.rs` now give logged terms their commits, and stage a load in several files.

- The expected failure `a_run_with_many_gaps_is_written_again_although_its_list_of_ids_is_lost_too` and the test with 30 aborted loads are now cases of `the_terms_of_a_load_that_was_open_are_left_out_however_many_later_ones_were_aborted`. Every file but the manifest is lost.
- `a_wrong_list_of_ids_or_a_missing_term_is_not_accepted` became `the_terms_of_other_loads_do_not_make_up_for_a_missing_one`, which offers another load's terms in place of its list.
- `any_number_of_unused_ids_leaves_the_inventory_small_and_the_proof_sound` lost its check of the size, which is now fixed, and that half of its name.
- The inventory is no longer a page of its own. So `lost_hashes_are_not_guessed_if_a_term_has_two_ids` demands a refusal for every byte, where it excepted that page.

In `a_recovery_mends_the_dictionaries_of_two_replicas_from_each_other` (replicas), node 2 lost one side, so that it could not be recovered alone. It [now can](bugs/recovery-and-a-lost-side.md), so it loses both.
That case also demanded a doubt, [which was needless](bugs/damaged-store-that-nobody-needs.md). It now demands that there is none, and the same graph as before.

A second reader, who did not write these changes, agrees that the tests are as strict. Each removed test was about the lists or the inventory's page, and each of their histories is still run, with more files lost.
The demand that a mere check writes nothing went with the only write that a check could make. The doubt that is no longer demanded is still demanded of a damaged store that is ahead of the log, or has no manifest.
The two later changes are sound too: a kill in place of a power cut keeps the store's name for a staged file from coming back, and a trimmed log keeps the halves from taking their terms from it.
Since then, the load of `a_lost_run_is_written_again_from_the_staged_file_of_its_load` has moved into a function that another test shares. Only the text of its term has changed.

## Disks that fill under large writes

`voters_whose_disks_fill_under_large_writes_elect_another_leader` (log) was expected to fail, and [now passes](bugs/disks-fill-under-large-writes.md) with the same case and assertion.

**Second reading: as strict.** The seed, the writes, the wait of 20 s and both checks are the same. It kills the leader's zone, which on three nodes is the leader.

## Voters on nine nodes

The founders that vote [have changed](bugs/p37-nine-nodes-and-a-lost-shard.md) on nine to seventeen nodes. The tests that use `with_a_shard_off_the_voters` (replicas) need nodes 7 to 9 without a vote, so they now name nodes 1 to 6 as voters, and run on the same cluster as before.
`on_six_nodes_a_lost_shard_leaves_the_other_in_service` shares its body with the test on nine nodes, and is otherwise unchanged.

**Second reading: both are as strict.** The first has the same voters, shards, seeds and assertions as before, and a cluster still has those voters once it has grown from six nodes. The second has the same faults, wait and assertion.
`the_logs_of_two_voters_bring_a_third_nodes_replica_up_to_date` relies on nodes 1 and 4 having a vote and node 7 none, which is still so.

## The time for copying after a recovery

**Both replacements below have been undone.** A correct system could keep the old limit in seed 357, the only one shown to need more, so the test was not wrong, and its limit should not have been lengthened. `disaster.rs` is again word for word what it was before `237865b`,
and [the lending was changed](bugs/slow-copying-after-a-recovery.md) instead. The rest of this section is the record of the earlier judgements.

Seed 22 of `a_zone_with_several_copies_recovers_whole_writes_or_refuses` (simulation) was redrawn, and failed with nothing wrong: every copy ran at the 2 KiB a second that the seed sets. The test allowed for one round of copying.
But that recovery kept one replica, and a node lends a shard to two at a time, so that seed's twelve replicas take three rounds of 63 s, and it gave up after 128 s.

**Second reading: the test was wrong, but its first replacement was not as strict, and has been replaced in turn.**

- The trace shows no needless copy. The surviving zone's logs ended at commits 102 and 105. Only one of its four stores reached the commit that was kept, 128, and no log could bring the others there. Every lender then ran at its full pace,
  and each round began within two seconds of the last. Lending to one at a time would still take 126 s of copying alone, and would let one slow borrower hold up the rest.
- Seed 22 has been redrawn again, and now keeps all four. Seed 357 had the same case when this was written: three rounds at the full pace, which ended after 150 s, where the old limit was 148 s.
- The first replacement assumed that a recovery always keeps one replica, whereas it keeps one in each copy if it can. So it added time for every shard with more than three replicas, needed or not, and would have hidden a recovery that discards sound ones.
- The test now counts the rounds from the replicas that were kept. The limit is the original one, unless those rounds alone, at the seed's pace, come within 15 s of it. It is then their time and 15 s, where the original allows one round and 90 s.
  Of some 720 seeds, that gives four more than the original limit.

**Third reading, by somebody who wrote neither change: accepted, but it is not as strict in every seed.** This rests on the code and on the recorded figures of 719 seeds. None was run again for it.

- The old limit was not impossible for every correct system. In seed 357 one copy takes 29 s, so lending to one at a time would make twelve replicas in 116 s of the 148 s. It was all but impossible for a lender that serves two at a time,
  which needs at least 145 s for the copying alone. That policy is deliberate and older than the failure. So the test's formula was wrong in leaving it out, and the failure showed no fault.
- Every check of the data is unchanged, and so are the seeds, the faults and the workload. In 715 seeds the limit is the same to the second. In the other four it grows from 174, 181, 183 and 148 s to 179, 183, 197 and 189 s. Only the last is shown to need that.
- In those four it is generous, since it charges two copies for a last round that may need one. And it takes the number of kept replicas from the recovery itself, so it cannot tell whether a sound one was discarded.
  The old limit could have noticed that only by chance, at the slowest pace. A cluster that never becomes whole fails as before.

## A salvaged log that was taken for a deposed leader's

Seed 182 of `a_recovery_from_one_zone_gives_whole_writes_or_refuses` (simulation) failed once the store's new format had redrawn it. A fault had flipped a bit in entry 47 of node 1's log, which the stores had synced.
Its plan salvaged the entries behind that, and reached the acknowledged commit 90 in the same Raft term as the sound zone, with no doubt. But `two_zones::check` looked only at the entries before the damage, and took their older term for a deposed leader's.
It now excuses a plan whose last commit has the term that the newest log gives it, since two logs that agree on one entry agree on all before it. Every other plan is judged as before, and no seed, limit or workload has changed.

**Second reading: the judge was wrong, and the new one is as strict.** In seed 182, node 1's own entries end at 46, before the last term began at 73, and the old judge took their term for that of commit 90.
When the scenario is made to recover from that very zone, and to demand every acknowledged write, all 64 are there and whole. For a plan that keeps its voter's log, the new condition excuses only a log that agrees with the newest at or after the acknowledged commit,
and so holds that commit. For a salvaged one it reads the entries that are in fact replayed. A zone that it excuses is also held to more, since the scenario then demands every acknowledged write of it.
Both judges were run side by side on seeds 0 to 199 of this test and of `two_zones_could_each_recover_every_acknowledged_write_and_load`. They differed on 2 of 1,014 plans, in seeds 182 and 69. That other zone, too, gave back every acknowledged write.
Neither found a deposed leader in any other plan, so that branch rests on this reading, and on `the_last_entries_of_a_deposed_leader_are_not_replayed` (replicas).

## Shared set-ups for cut notes and second recoveries

`a_note_that_is_cut_back_to_a_removal_does_not_hide_later_commits` and `a_note_that_is_cut_back_to_before_a_removal_does_not_hide_later_commits` (log) now share their set-up, and
`a_zone_that_was_recovered_again_from_a_damaged_log_gives_way_if_it_could_take_no_write` (replicas) shares its steps with new tests. Their cases and demands are as before.
A second reader found them as strict: the jobs, the lengths that are cut (3 and 4 writes of 112 bytes), the files that are emptied and the waits are the same, and the list of the nodes that must stop says just what the three flags said.

## A fast leader's lead, and a spool's folder

`a_leader_whose_clock_runs_fast_is_at_most_a_step_ahead` (log) became `a_leader_whose_clock_runs_fast_keeps_pace_with_a_majority`. Its case is the same, and it demands 61.6 s where it demanded 70.

`a_disk_that_fails_is_not_held_against_the_request` (server) removed the spools' folder to make the disk fail, but a node now makes that again, so the test always failed. It puts a file in the folder's place, and demands the same 503.

## A second reading of those two, and of the order that stands

In `e8b2178`, `a_disk_that_fails_is_not_held_against_the_request` came to demand a 429, and `retire_ends_and_says_why_when_a_vote_can_no_longer_change_hands` (membership) gained a request that must get a 202.
A second reader, who wrote none of these changes, read them and the fixes beside them.

- **The spool's test is as strict.** A file in the folder's place still fails the write, and one exact status is still demanded. The 503 was the test's mistake: the interface keeps that for a shard or the log, and the checker, which is unchanged, refused it.
  On real nodes the answer is now a 429. A [spill that fails](bugs/p39-a-node-that-cannot-spill.md) still gives such a 503.
- **The clock's test is stricter.** The case is the same, the honest leader must still lose no time, and the fast one may gain 1.6 s where it might gain 10. That is within the 4% that a key's eleven minutes allow for.
  The test of an election only names another constructor. No fault was found in `cf88881`.
- **The test of `retire` is stricter.** It keeps all its demands, and the added one fails on the 409. The header is not asserted, but without it the command would not end, and the test would fail.
  The command still exits with 1 although the order stands, as its message says.
- **`9de09e7`** changes no test. No fault was found: a short read shows that the socket was empty, and TLS reads no further while it holds text. Bytes that are still in the sender's buffer cannot be dated, as before.
- **`c8e69c8`** only adds cases. By reading, it has two small costs. A stalled writer that is replaced by another process between two looks, with no write, is now missed, like [one that closes its file](bugs/writer-that-cannot-be-seen.md).
  And a hidden file such as `.genes.nt.backup` is taken for `rsync`'s, so `--replace` refuses its folder, and names it. Both have [since been fixed](bugs/d7-file-that-changes.md).

## Two lost object sides

`lost_object_sides_are_not_guessed_while_a_hub_spreads` (replicas) demanded the refusal that [was the bug](bugs/two-lost-object-sides-while-a-hub-spreads.md), so that no repair would guess where a hub's entries had been.
Its case is that of `two_lost_object_sides_are_built_again_although_a_hub_spreads`, which is no longer expected to fail and is otherwise unchanged.
`a_hub_whose_places_one_store_has_lost_is_exact_beside_a_sound_replica` now guards against the guess: it keeps the other shard from a sound replica, and compares all six orderings.
A second reader, who did not run them, found the old test wrong and its replacement at least as strict.

## Votes in unequal zones

`no_shard_has_half_of_the_votes_where_zones_have_unlike_machines` (hexad) has two more cases. Its earlier cases and its demand are as before.

## A log that is founded without a note

The tests in `crates/log/src/storage/tests.rs` wrote the founding's Raft snapshot into an empty folder, and then opened it. No voter does that, and it now counts as [a lost note](bugs/note-that-is-gone.md).
They now open the folder first, as a voter does. Their faults and their demands are as before.
The note so has one more write, and `a_cut_note_hides_a_commit_only_if_a_power_cut_leaves_the_very_same_files` found a gap with it. The scan was fixed, and not the test. A second reader found them as strict.

## Overwritten ends on most voters

Two tests (log) demanded that a sound voter repairs two whose logs and notes end in zeros. Going on from such files [can lose a write without an error](bugs/log-that-is-shortened-and-overwritten.md), so the log now waits.
Their faults and their demands are as before, but they are now expected to fail, as a part of [P60](bugs/most-voters-lose-both-ends.md):

- `voters_that_have_a_later_term_than_their_damaged_ends_mend_them_with_committed_entries`;
- the two cases of `a_voter_that_lagged_does_not_vouch_for_damage_that_may_hide_further_entries` in which no write was missed. They are now `logs_and_notes_that_are_overwritten_on_most_voters_are_repaired_from_the_other`. Its other two cases still pass.

A second reader, who did not run them, found the faults, seeds and demands unchanged, and agreed that the repair cannot be kept with the present files: a log that was cut back by one write and then overwritten has the same bytes.
The test of overwritten ends now stops at the first of its two cases.

## A folder that is moved as a whole

`a_file_stays_in_place_if_its_whole_folder_is_moved_but_not_if_that_is_removed` (runtime) demanded that a file counts as in place after another folder has taken the place of its own. That was [a bug](bugs/folder-moved-while-running.md).
`a_folder_that_is_moved_while_in_use_fails_as_a_disk_until_it_is_back` has the same faults, and demands that every call by name fails. For a removed folder the error is now one of the disk, and not damage.
A second reader found the old test wrong and the new one stricter for a move, but not as strict for a removal: that error was what took the replicas out of service. It was a bug, which is fixed.
`a_zone_does_not_count_while_a_node_without_a_vote_lacks_its_whole_folder` (recover) now makes that demand of a whole cluster. A third reader ran its steps on real processes, and found that it closes the gap.

## Tests that changed between 6b40646 and c7846567

Each was read beside its old form, by somebody who did not change it.

| commit | test | verdict |
| --- | --- | --- |
| 17743893 | overload: `so_do_twelve_after_two_seconds` | **Weaker.** It was deleted, with nothing in its place, when the threshold for floods rose. It is back unchanged. We expected it to fail, and it passes with today's rules. |
| | overload: `streamed_queries_are_refused_like_any_others` | As strict. `Fixed` is the `at: Some(…)` that it had before the tokens' limits. |
| a7ff0b21 | log, `faults.rs` | As strict: the same faults, seeds and demands. The flag goes only to nodes whose disks were emptied, which is what the manual asks of an operator, though such a node keeps it for its later restarts. That a running majority lets an empty voter in without it is left to the checker's `wipe`. |
| | replicas: `a_power_cut_just_as_a_member_is_added_takes_no_flag` | Stricter. The newcomer still has no flag, and is no longer the only empty folder. |
| | load: `a_load_that_only_one_zone_could_hold_…` | As strict. It must not commit in 35 s, which is longer than the old refusal took, and must leave nothing. A new test has the loader give up. |
| | recover: four tests send `Hexad-New-Key` | As strict. Only first sendings have it, and repeats must still get their first commit. |
| ba7f5a90 | replicas: `lost_runs.rs`, `parents.rs` and one of `damage.rs` keep whole runs | As strict as before. They do not try those recoveries on runs of pieces. |
| | store: `lost_runs.rs` counts terms after merging | Slightly weaker: in format 14 the count before the merge is not checked. Every term and id still is. Since made as strict again: that count must be the one from before the loss. |
| | placement: `the_leader_says_why_…` | As strict. The old case can now be split, and has two new lines. |
| 6e8dccf9 | backup: `a_backup_whose_prefix_was_emptied_…` | As strict. A second claim now succeeds by design, and the loser must also fail to finish. |
| c6ab2e91 | replicas: `loads_wait_for_the_merging_of_their_runs` | As strict for its old node, with two more cases. |
| | the checker's settings and doors, and the simulations' pieces, waves and cold starts | Stricter. Each old door is tried a fifth less often. |

## Tests that changed after c7846567

Each was read beside its old form, by somebody who did not change it.

| test | verdict |
| --- | --- |
| simulation: `requests.rs` draws counts, small graphs and searches | No demand or limit changed. Each old kind of query is asked a fifth less often, and every seed has a new history. One of those [found a bug](bugs/last-replica-refused-the-kept-log.md). |
| simulation, replicas and backup: `history` is 0 | As strict: old versions go when they did before. So those tests do not try the default of an hour. |
| update, memory and large_updates: three that expected a 422 | Right, since such updates now commit. They demand the count, and either the peak or that the memory comes back. |
| replicas: `the_scrub_finds_a_flipped_bit…` | As strict for each file. Word files now take some of its six rounds. |
| replicas: two of `leftovers.rs` spare word files, and `runs_of` knows the new root | As strict. They damage the same files as before. |
| replicas: `a_power_cut_just_as_a_member_is_added_takes_no_flag` | As strict. The old form waited for node 1 before it started a member that node 1 may rightly wait for. All must still start and be ready, and the newcomer has no flag. |
| replicas: `the_log_that_a_zone_kept_takes_no_replica_past_a_load…` | Stricter than its first form: one commit in place of a range. |
| load: `a_load_that_begins_during_a_cold_start…`, for P151's known bug | It waits 13 s and not 25, and the bug showed sooner. It also demands the notice and the data. |
| writes: `at=1` is served | As strict. Unknown commits, and `at=` on an update, must still get a 400. |
| sparql: a `REGEX` pattern with a language, and `text:query`; differential: `DESCRIBE` | Right, since each follows a documented change. Flags with a language are still refused. |
| workbench: links | As strict. Each must be exactly the resource's page, with no style. |

## An old disk from before its node joined

Seed 111 of `the_promises_hold_when_files_cannot_be_read` never became whole. A voter got a copy of its disk from between its first start and its joining, and a cold start then waited for `--replaces-lost-disk`.
That folder cannot be told from an empty mount point on which the node has started once, so the system must wait, and [its message](bugs/m8-unmounted-disk.md) names the way on. The simulation gave the flag only to disks with no file.
It now also gives it when it puts back such a copy, and in no other case. No limit, timing or seed changed.

## Tests that changed after 09234df6

Each was read beside its old form, by somebody who did not change it. No fault test's seed, timing or limit changed.

| test | verdict |
| --- | --- |
| admission: a standing queue, and a burst while memory is short | **Looser, as the rule now is:** 1 s where it was 350 ms. Both sides of each limit are still demanded. |
| admission: short queries are never shut out | As strict for one at a time, and for a query that is not short. The case of a class that is seldom asked for went with its rule. |
| admission: a busy level that has drained | **Weaker in part.** The door is no longer asked, and the refusal needs 3,000 queries in flight, where it needed 200. |
| admission: the door | As strict for the new rule: only that client, and only briefly. The count of seven went with its rule. |
| `grace.rs`, now `tolerance.rs` | Looser as the rule is: 5 s and not 3, and a surge of five times the rate and not four. Two cases are new. |
| scheduler: a test holds no permit | As strict. There are no permits now. |
| overload: `writes_are_committed_in_fewer_rounds…` | As strict for writes that have read, with the same seed, rate and assertion. Blind writes have a new test on a calm cluster, and none on a busy one. |
| parser: the errors; workbench: `browsing.cjs`; the manual's links; old folders and backups | Stricter. Each keeps its old cases and adds some. |
| replicas: `lending.rs` | As strict. The twelve and the nine still need all of their replicas. The new test of eight needs eight of nine. |
| load: `hubs.rs` and `bands/choice.rs`; log: `records.rs`; simulation: `backups.rs`, `past.rs` and `plant-bugs.sh` | As strict. They follow changed signatures, or a helper has moved. |
| simulation: [an old disk from before its node joined](#an-old-disk-from-before-its-node-joined) | Right, and as strict for data and answers. Such a folder has no log, so P98 demands the wait that the old test forbade. As with emptied disks, that node keeps the flag for its later starts. |

## Tests that changed after 9e4cc45a

Each was read beside its old form, by somebody who did not change it. No fault test's seed or limit changed, and only `wait_for_logs` waits for more.

| test | verdict |
| --- | --- |
| admission: a busy level that has drained | Strict again: the door is asked, and 200 in flight are refused, now a hundred times each. The node is first put in overload, as P297 requires. A second test bounds the first refusal from both sides. |
| recover: `wait_for_logs` | Right, and as strict. The tests need every log to hold the writes, and a zone [counts only for what it has noted](bugs/l1-refused-write-returns.md). A zone that lags is the subject of `recover-lagging`. |
| recover, releases, `cut_short`, memory, history, purge and the simulation: numbers and positions | As strict. Each gets the same commit by its other name. The simulation converts with the node's own function, so only real processes check the numbers themselves. |
| history: two in `limited.rs` | Stricter. They allowed a blank row for a commit of hidden graphs, and now forbid it. |
| workbench: `browsing.cjs` | Stricter. The cut at 10,000 rows is gone, and both new edges are tried, with the cells' contents. |
| replicas: `failover.rs`; simulation: `backups.rs`; the checker's `copies` | As strict. They share a helper with a new test, or follow a changed signature. |
| log: `a_write_and_the_look_up_of_its_key…` | As strict in rounds: the same 19 to 25, now at both gaps. Its old case, a read delay of 1 s, takes four times as long, since a congestion now slows writers by design. |
| server: `a_query_reads_the_snapshot_…` | As strict. It compares a number with a number. |

## Numbers in the simulation, a purge without room, and a damaged note

Each was checked by somebody who did not change it.

| commit | test | verdict |
| --- | --- | --- |
| 58da0136 | simulation: `past.rs` | **The old test was wrong, and the new is stricter.** It sent numbers that no client was told. Reverts and the mirror had the same flaw, and their 410s were excused. A revert now sends the number that came with the write's answer. It fails the run if that is called unknown, as does a commit with two numbers. The mirror waits for the layout. |
| 947b6da1 | replicas: `full_disks.rs` | The set-up was wrong, and the new one never leaves more room. **But it did not show R1.** On the code of 1e4bca27 one replica had room and served, so the first test failed only on a message's words, and the second in its set-up. Both now also run with 64 KiB. There the first fails on that code as R1 did, on both seeds: a write times out. |
| 1decf60c | replicas: `damage_to_the_note_of_commits…` | **Looser, and restored.** It allowed a second doubt in every case, which only a fresh `last-commit` can explain. Each case now also runs with that file from before the writes, and then has the old demand. No plan may have two doubts. |
| c9a7ec10 | placement: two invariants of the review | Right, by reading. They forbade the steps by which a first zone gives up its majority, and so demanded the way through one voter. No step may strengthen that zone, and a new check forbids the lone voter. |
| | replicas: `a_member_without_a_vote_that_has_only_seen…` | As strict, by reading. Its control also removes the second file that names the write. |

## Tests that had been loosened (J88, J90, J91, J94)

| what | verdict |
| --- | --- |
| The tests' client repeats a 429 "for a core" | **Looser.** It now fails if the refusal names a wait below the lowest limit, 125 ms. More would fail by chance, so `overload.rs` checks the rest in simulated time. That [found a bug](bugs/refused-before-a-second.md). |
| Admission: 1 s for 350 ms, 5 s for 3, and rounds of 250 ms | Right. They are the documented rules. The lost case of a class that is seldom asked for demanded a refusal, which nothing promises. |
| A surge of five times the rate, for four | **Looser, and restored.** Both are tried. |
| Blind writes on a busy cluster | **Restored.** All must succeed, in under half the rounds of ungathered ones. A first version also demanded fewer than on a calm cluster, which nothing promises: they took 53 and 52. |
| The simulation keeps `--replaces-lost-disk` | **Looser, and narrowed.** A machine loses the flag if it was ready when it stopped. It gets it again with an empty disk or an old copy. |
| `dead_nodes` spares disks, and recover's tests wait for the logs | Right, by reading. The first spares them only if no copy would survive. A log that lags has tests of its own. |
| `history` is 0 in the simulation | **A gap, now closed** for the usual storm by `the_promises_hold_with_the_default_history`. Four tests of replicas and one of backups still set it. |
| Recoveries of runs in pieces, planted bugs in CI, and TLS in the checker | **Gaps that remain.** |
| Two skipped W3C tests | Right: they contradict their neighbours, and the promise that a term comes back as it was written. |

## A limit on memory that counted the code

`the_graph_names_of_many_operations_are_counted` failed now and then, at 97 and 99 MiB against 96. Its peak included the mapped code, which was 34 to 51 MiB in five builds and copies, while the data stayed at 44 to 51.
It now leaves the code out, and allows 62 MiB: what the old limit left beside the 34 of 1e4bca27.

## The narrowed flag missed one fault

Once the simulation took `--replaces-lost-disk` off, seed 103 of `the_promises_hold_when_files_cannot_be_read` stopped. `OldDiskBesideLaggard` had put back a copy of a new disk from before it had a log, and the cluster rightly asked for the flag.
That fault went round `restore_disk`, which gives the flag back with such a copy. It now uses it, as the other fault with old disks does.

## Limits that became stated behaviour

Each of these was expected to fail, and demanded what no node can know. Its replacement has the same faults, and demands what [the promises](../docs/promises.md) now say.

| test | replacement |
| --- | --- |
| `J23-second-recovery-counts-lower.py` wanted each recovery of the same old folders to count higher. | recover: `a_number_from_another_recovery_of_the_same_folders_gets_a_410_whichever_counts_higher`. Numbers rise from the kept commits, and every number of the other recoveries gets a 410. |
| replicas: `a_member_remembers_the_commits_that_it_has_shown_while_its_disk_was_stalled` (J7) | `a_member_with_a_stalled_disk_goes_on_answering_and_then_starts_beside_old_disks`. The answer does not wait, and all nodes then agree on the old data. |
| replicas: `a_zone_counts_for_no_write_from_the_moment_that_its_replicas_are_removed` (J18) | `a_write_just_after_a_zones_replicas_are_removed_is_in_the_logs_of_two_zones_and_is_kept`. Both logs have it as committed after a power cut, and a recovery keeps every write. |

## Tests of who owns a place for backups

[A place now takes every backup](backup-choice.md), so a test can no longer demand a refusal. Each now demands the exact data of a restore, or the choices that it lists.

| test | demanded | demands |
| --- | --- | --- |
| `J16-copies-back-up-at-once.py`, `J16-copy-ends-before-its-note.py` | A restore asks beside an idle copy's backup. | It gives the original's data. |
| `J16-restored-copy-backs-up.py`, `J16-copy-backs-up-after-the-originals-restore.py` | The copy is refused. | It is warned, a restore asks, and `--at` gives the original's data. |
| `a_new_cluster_that_is_used_before_its_restore_…` | The new cluster is refused. | The same as above. |
| `only_the_cluster_of_the_latest_…`, `an_old_copy_of_the_folders_…`, `a_copy_whose_numbers_have_passed_…`, `a_restore_asks_which_backup_only_if_…`, `one_that_is_refused_and_may_not_delete_…` | Refusals and notes of forks | The same stories, in `tests/tests/backup/choice.rs` |

## Random streams, and two operators that misread an election

- **The simulation's strikers and clients, and the replicas' traffic,** now draw from streams of their own. Their faults, chances, limits and numbers of seeds are unchanged, but every seed means another run. Seeds 0 to about 750 of all 29 scenarios were then run, and two failed: the next two items.
- **Seed 103 of `an_operator_loses_only…`** was a bug: a replaced process gave a query a 400 as it stopped. It has a directed test.
- **Seed 342 of `an_operators_changes…`** was the test's. Its operator waits before overwriting a stand-in's folder while the cluster works, but took an election of 80 ms for a stop, and overwrote the only voter's log. The cluster rightly asked for `hexad recover`. The operator now waits out an election.
- **`a_voter_that_alone_held_writes_is_waited_for_and_brings_them_back`** failed with 4 of the seeds 0 to 39 on 7c73128f. Its first write can go to the cut-off leader over a connection that is still open, and then only a 504 is true. That one write may now time out. It must still never show, and the 180 s of refusals follow unchanged.
- **J13, J30 and J32** are decided, so their scripts now demand what the manual says.

## A deposed leader that still heard its successor

`deposed_leaders_zone`, the set-up of `a_replica_syncs_nothing_of_a_term_whose_start_is_not_saved` and of its neighbours, [did not always leave refused entries in the log](bugs/saved-layout-overrules-doubted-entries.md).
It now cuts the leader off from the voters in both directions, and asserts that its log ends in three uncommitted entries of its own term. The seeds, the times and every other assertion are the same.
What the seeds 54, 55 and 95 drew is now a test of its own, `entries_that_the_next_leader_has_overruled_stay_out_even_without_the_note`.

## Second readings of the changes since 7c73128f

These come from reading each diff up to bac91c94, by somebody who wrote none of them. The suites were not run again for this.

| change | verdict |
| --- | --- |
| Separate random streams | As strict. No chance, range, limit or list of faults changed. Each step gets a fresh fork, so a striker does not repeat itself. `victims` draws one number more, with the same odds. |
| Seeds that those streams redrew | The journal keeps none as the test of a loss. Two fixes had only a seed, and now have no direct test: [dealing out lenders](bugs/copies-from-one-lender.md), and [early pre-votes](bugs/early-pre-vote.md), whose 2 s limit is still checked. Both concern time only. |
| The operator's `has_leader` | The test was wrong. The wait already existed for a cluster that works, and keeps its 60 s. It now also outlasts an election, by 5 s at most. The disk is still put back afterwards, and no check changed. |
| `assert_waits_for_node_one` | The test was wrong, since a 504 is true there. Only the first write may time out, the first read must still be refused, and the final counts would show that write. The first read's text is no longer checked, but that of each later one is. |
| `deposed_leaders_zone` | Stricter. It asserts its own set-up, and the other draw has a test. |
| `a_recovered_voter_that_was_down_…`, and J21's excuse in `run` | Stricter. |
| J21's two new scripts | A voter that ended for any reason passed. It must now have left `contested.json`. |
| J7, J18, J23, J13, J30, J32, a cut `LOAD`, lower case in tags, S13, a current copy's backup | Each demands the exact stated outcome, and the manual states it. |
| The other J16 scripts | As strict: a refusal became exact data, or exact choices. |
| The five tests of who owns a place | **Weaker, and mended.** Two stories had been dropped: a cluster that was restored from another place, and a manifest named as in 0.2.0. Both are in `choice.rs` again. |
| `allow-loss` in `missing_sources.txt` and `emptied_by_accident.rs` | As decided. No accident became a 204, and each `ask` checks the refusal, the size after it, and the size after the flag. `a_silent_copy_or_move_…` sends the flag with every request of several operations, and does not check that each needs it. |
| The differential tests of updates | **Weaker in one direction, and not mended.** They used to predict each refusal. They now demand one only for a missing source of `ADD`, `COPY` or `MOVE`, and accept one whenever a triple would go. A needless refusal passes, and only the tables above can catch it. A refusal must still change nothing, and the result with the flag must be exact. |
| Tags in deletes, and a `SERVICE`'s doubtful answers | As decided, and as strict. Each refused clean-up must keep its labels, and work once it is corrected. The new endpoint evaluates queries, where the old one imitated that. |
| Four scripts of `alone/` that became simulated tests | They never ran in CI, so CI is stricter. But a kill within a Raft snapshot is now tested on the log's files and not by a recovery, and the room for a copy by the trim and not by the finished copy. |
| Tests of format 15's behaviour | They went with their branches, or became tests of the upgrade. The log's `set_votes` now tries twice if the layout has changed, which only that refusal allows. The keyed upload and the search for kana moved to `stopped_upgrade.rs`. |
| The stranger's `ca.pem`, numbers in a refusal, paging | As strict, or stricter. |
What the seeds 54, 55 and 95 drew is now a test of its own, `entries_that_the_next_leader_has_overruled_stay_out_even_without_the_note`. This change has yet to be checked by somebody else.

## A second reading of the tests of the three closed rules

Somebody who wrote none of 5c9ce239, 694beced and eae1c3bd has read what they changed in the tests. **No accident now passes, and no test hides a loss.** No fault test changed, but for the field `allow_loss: false`.

- **`missing_sources.txt`** was compared by a script. All 122 accidents keep their text, their 400 and their size. Of the 52 sound updates, one is unchanged, and 51 have only gained the flag, which is sent only after a refusal that changed nothing.
- **The six deleted scripts on missing sources** had 25 accidents and 23 sound updates. All are in that table, but for the one with 257 sources, which has a test of its own. The sound ones demanded a 204, and now ask for the flag.
- **Other sound updates** have only gained the flag, or `LCASE`. The 16 clean-ups with `BIND(LANG(…))` that had to commit are gone, since the rule refuses them.
- **The scripts of decided cases** test what the manual states: a tag is a string in lower case outside comparisons, and a document that is cut without a sign commits and can be reverted.
- **The tests of `SERVICE`** are as strict as before, or stricter. Two that were expected to panic now pass, and canned endpoints only say that they have no more rows.

Three tests have become weaker:

- The differential tests take any request for the flag from an update that loses a triple, so they no longer find a needless refusal. Only the table's sound rows, and [a count](runs/needless-refusals.md), guard against those.
- `requests_do_the_same_when_their_writes_commit_as_loads` sends the flag with every update that it does not expect to be refused.
- `a_silent_copy_or_move_from_a_graph_that_does_not_exist_changes_nothing` sends it with every request of several operations, whether that needs it or not.

## Second readings of the tests of backups, kept entries and pages

The reader wrote none of these changes.

| change | verdict |
| --- | --- |
| The J16 scripts, and `a_new_cluster_that_is_used_before_its_restore_…` | As strict. Each demands exact rows, or the choice and then its rows. `J16-current-copy-backs-up-first.py` tests the stated behaviour in all three of its stages. |
| `command_on` in `s3_faults.rs`, and `miss_a_purge` | Only moved. With six nodes, the latter kills the same nodes. |
| `J17-neighbours-disk-is-full.py` as a simulated test | As strict. It has the same nine nodes, and ends in a recovery with exact rows. |
| J22's two scripts, and the one on `BNODE` | The same queries and checks, on under a third of the rows. Those on `BNODE` now demand the refusal, as decided. |
| `pages_make_the_answer_under_any_plan`, and the cache of plans | Stricter. Every query is also paged without `OFFSET 0`, and both orders are cached. |
| `an_early_page_of_a_huge_join_is_answered` | **Weaker, and mended.** A path's aliases without `DISTINCT` had given way to those with it. Both are asked for. |
| `pages_keep_their_order_until_the_upgrade` | It rightly moved to format 16, but shows only that the order changes at the upgrade, and not that it was that of 7c73128f. By hand, the pages of 51 queries fitted together when nodes of both builds took turns. |

## Two tests that raced a heartbeat

`a_voter_does_not_leave_with_the_second_copy_of_a_write` and `a_voter_that_is_elected_with_its_own_removal_does_not_count_itself` need a leader that proposes a swap before it hears that a follower's disk has failed.
With [some seeds](runs/fresh-seeds.md) it heard first, and rightly refused. The set-up now holds up that follower's messages until 50 ms after the swap is asked for. The seeds and every assertion are the same. This change has yet to be checked by somebody else.

## The differential tests of updates

When the [two rules](missing-sources.md#tests) came, these tests began to accept a request for `allow-loss` from any update that removes a triple, and so could not find a needless refusal.
They now demand a refusal exactly when a model of the rules does, except in four narrow cases that they count.

## Tests that counted restarts

Four tests demanded that a frozen node restart a query, which [stand-ins](hedged-calls.md) now prevent. The two of streams in `hedging.rs`, and that of a crowded hedge in `turns.rs`, keep their assertions, with queries whose temporary terms pin them to the frozen node.
`the_entry_node_learns_which_member_is_frozen` still demands that exactly that member is suspected. It looks one timeout after the query, which now ends sooner than that, and allows no restart as well as one.
`a_query_is_answered_although_its_second_attempt_meets_a_fault_too` struck as soon as a node had a task, and demanded two restarts. Those faults may now cost a stand-in each instead.
It also strikes three seconds later, when the tasks are pinned, and then demands two restarts as before.
An independent reader found these as strict as before, but for the later look of the frozen member's test.
That test now looks as soon as the query ends again, and demands that the entry node shuns exactly that member, which it did not do before [waves](waves.md). A query that needs no restart ends
before any ping is overdue, so only the demand that the member is *down* waits for a timeout.

## Tests that refused `infer=true`

Three tests sent it as an example of another store's parameter. Since [it is supported](reasoning.md), they send `inference` or `reasoning`, with the same assertions. `tests/tests/reasoning` demands the 400 where `infer` does not apply.

## Tests of designs that were replaced

An independent reader compared these with their earlier forms, without running them.

- The store's `adjacency.rs` became `derived.rs`, with more data and kinds of structure. It is **weaker** in three ways: it demands some structures and not exactly two, checks the last four snapshots and not all, and allows 400 idle reviews and not 200.
  All three are mended: the same history now runs without scrambling too, and then demands exactly the ten lists that can be made, and 200 reviews. Both runs check every snapshot.
- `check_classes` compared whole sets of the runs, and now probes [the bitmaps](derived-structures.md). At first it probed only ids that still had triples, and so could miss a stale bit. It now also probes deleted ids and emptied classes. At first only `derived.rs` demanded that any bitmap was checked. The random histories now demand 200 for each seed on average, and have about 390.
- The unit test in `neighbours.rs` bounds the total at 90,000 connections for 1,000 nodes, and 200 accepted by a node without a vote. Its exact counts went with [the old design](cold-nodes.md).
- The minute-long cuts in `lending.rs` must now pass, `feeds.rs` allows 40 ms and not 250, and the log's test of notes follows `WRITES_MAX`.

## Two zones that each recover alone

Seed 278 of `two_zones_could_each_recover_every_acknowledged_write_and_load` failed at 986b88ea. Node 5 was refilling its disk at 2 KiB/s, and node 3, in another zone and with the other shards, had missed a load.
The log had marked both, and acknowledged writes since [every shard was in two zones](zones-for-each-shard.md), as it has since format 14 and as the promises say. The test still demanded two whole zones.

Where that fails among three zones, it now demands what the promise says: for each shard, two zones whose own replica reaches the commit, and whose own log has noted it in the right term.
It also applies the rule of `dead_nodes`: the others must recover the write after the loss of any one zone, and the log must show a commit without two whole zones. Its seeds, faults and times are unchanged.

The first replacement had only the rule of `dead_nodes`. An independent reader agreed that the run had kept the promise, but found that rule weaker than the promise: one zone's log could serve another's replicas,
and a deposed leader's entries could count. The rule for each shard is that reader's proposal, and nobody has reviewed its code. The reader could not exclude that node 5's copy had stalled, since the log shows no progress of copies.

## The reference for random ontologies

It took a restriction or a step of a hierarchy from whichever graph was asked, and followed blank classes, as the product did. Both [were wrong](reasoning.md#whole-or-not-at-all).
It now takes them only from the axioms' graph. The generator also draws the half-applied kinds, so each seed gives other data. The comparison of all rows is unchanged.

## Ticks that are pushed

`replicas_that_nobody_reads_take_few_ticks_and_a_reader_waits_for_no_rest` counted a replica's ticks by the messages that it sent. A replica that is read [no longer asks for each](feeds-and-look-ups-at-width.md#pushed-ticks), so it counts those that it receives, with the same limits.

`the_relays_leave_a_frozen_voter_before_their_replicas_leave_them` allowed the busiest node a tenth of all messages. That node is a relay, which sends 1,003 a second whether it is asked or not.
Its replicas' 7,000 or so requests went, which left 9,699 in all, and the test failed. It now allows 1,100, where the tenth was about 1,700 by that arithmetic. Its seed, fault and times are unchanged.

`a_load_waits_until_a_new_zone_has_every_shard` demanded that the zone which missed a load cannot recover it. With 2 of 25 seeds that zone has now fetched the file, in 10 ms, before the load is answered.
It may now recover the load only if that file is on its disk. The other two zones must, as before.
## Loads that wait for merges

Four tests in `sick_disks.rs` kept one replica from merging, and three of them demanded that loads then wait. That is what [held up the load at full size](wide-merges.md#at-full-size-one-replica-held-up-the-last-loads), and is no longer so.
Those three now keep two replicas from merging, with the same numbers of loads, budgets and assertions.
The fourth, with 155 loads, keeps its one: with two full disks the log came to refuse its loads, for want of two zones. So it would now pass with a lower limit of runs too, and needs another way to stop merges.
A new test in `missed_loads.rs` demands that one alone holds up none of 70 loads, takes fewer than 60 runs, and catches up.
## Tests of the subset of JSON-LD

[All of JSON-LD is now read](json-ld-whole.md), so four tests in `syntaxes` that demanded refusals of valid documents are gone. What is still invalid or ambiguous is in `what_is_invalid_or_ambiguous_is_refused`, and the rest must now give the right quads, there or in the W3C's suite.
Three documents with a `@direction` moved from the refusals of RDF 1.2 to `what_the_specification_drops_is_named`.

The generator of random documents has more of the new features. It no longer puts a `@base` in a remote context or a relative one in an inner context, or gives a term a context that means something else the second time, since both processors depart from the specification there. Those documents were refused before, and so never compared; `each_context_holds_as_far_as_the_specification_says` has the first and the last kind.
The comparison no longer excuses a refusal for `@direction` or for a keyword in a node, and now excuses one for a blank node as a property. Nobody else has checked these changes.

## Notes that were put off

`nor_is_it_if_entries_are_noted_with_their_commit` and `one_record_notes_entries_and_their_commit_and_then_damage_to_them_shows` went with [the way of writing that they tested](bugs/fed-before-it-was-noted.md).
The first one's assertion that a power cut keeps every noted commit stays in `a_power_cut_that_leaves_the_note_intact_is_no_doubt`.

## After a reader's check

A reader who had written none of the changes above found four of them weaker. These are repaired:

- The frozen member of `cells.rs` must be down at once if the query started again, as it had to be before.
- One replica that does not merge is tested in three zones and in four, with each seed.
- The log's storage test demands again that a power cut keeps every noted commit.
- The generator of JSON-LD draws arrays of contexts in a term again, in the seeds that use no new feature. A null `@vocab` or `@language` is drawn only in the third of the seeds that do, where it used to be in all.
  It is still weaker: no seed draws an inner or remote `@base`, a term's relative `@vocab`, or a term that redefines itself. The W3C's suite was then the only check of those.
  CI now runs three times the seeds, so that as many draw each old feature as before, and `the_specification_decides_where_the_processors_depart_from_it` has fixed cases of those three kinds. Six of the new seeds are [named as departures of the processors](json-ld-whole.md), and are not compared.
- The test of 155 loads keeps two replicas from merging, by a limit on a file's size. A small node must make the same loads wait.

## A snapshot that is noted ahead

`a_member_that_keeps_being_asked_has_noted_a_snapshot_before_it_shows_it` writes, waits 100 ms, reads, and demands no wait for a disk that takes 33 ms. Since reports became rarer, seeds 1 and 5 failed at their 30th write:
the log made two commits of its own in those 100 ms, the last under 33 ms before the read. No node can have noted that. A round whose snapshot is not its own write must need no wait 100 ms later, and is repeated, six times at most in the whole test, so all 36 rounds still demand no wait.

## A whole cluster, with extra replicas

The simulation called a cluster whole once every listed replica was serving. An extra replica is never that, and by design stays for ten minutes after it was last needed.
Seed 15 of the purges and seed 13 of the operator ended with extras that were built and current, and so never settled. Now every listed replica must be one that queries may read. An extra that is still being built fails the test as before.

## Overruled entries before a purge

In seed 289 of the purges, two of three voters restarted together, which is a cold start, and the third's last two entries were overruled. It kept them in `overruled/`, and [as documented](../crates/node/DAMAGE.md) refused every purge until an operator removed them.
The test had no such operator. It now demands that the purge names each such file, and that a cold start explains it. It then removes them, and still searches every file afterwards. Its check of acknowledged writes is unchanged, and passes for that seed.

## The last repairs, read by somebody who did not write them

Each was compared with the test as it stood before any of its repairs. The log's and the planner's code were read beside them.

| commit | test | verdict |
| --- | --- | --- |
| 7b498d90, 7b2b833e | simulation: `is_whole` | As strict as the design allows. A replica that is being built, extra or not, still fails it, and the leader takes `is_ready` from each review's reports. It cannot see an extra that never goes, since one stays for ten minutes and the test waits 90 s. `a_popular_key_is_spread_over_extras_which_go_when_nobody_asks` demands that. |
| 6a84b3de to 7b2b833e | replicas: `a_member_that_keeps_being_asked_…` | **Weaker in one way, and made good.** The cap of six repeats in all had replaced that of two for a round, so six in a row passed. Both now hold. A round that the log overtakes gets 200 ms where the first test gave 100, which no node could meet. All 36 rounds are still judged at 100 ms. |
| 7b2b833e, 3a4bbd0e | simulation: `remove_overruled` | **Weaker in one way, and made good.** If the node knew no term for the commit, the file passed as explained. The product keeps a file in just that case, so the judge shared its blind spot. That now fails. The judge still takes a gap in the terms for a cold start, and does not look at the faults. |

Only seed 289 of the purges showed that such a file holds a purge up, and any change of timing could redraw it. `overruled_entries_hold_a_purge_up_until_they_are_removed` now demands it of every node.
It plants the file. Two tries to make a cold start leave one, by cutting the leader off amid writes while the other voters restart, gave none in 99 rounds.

## A second member that is doubted

`the_entry_node_learns_which_member_is_frozen` demanded that the frozen member alone is shunned as the query ends. That failed with 8 of 25 shifts of its seed.
A head names the member that was the last to answer, and the entry node shuns that one until it has answered a ping. In all nine failures that we traced, this took 2 to 5 ms.
The frozen member must still be shunned at once. No other may be down, or be shunned for 10 ms, where a member that is taken for outrun is shunned for 250. The seed, the fault and the other demands and their times are unchanged.
Somebody who did not change it has read it, and accepted it. It demands the same of the frozen member, and adds that no other is down. It does allow another member to be shunned for under 10 ms, which the old one did not. That is the designed doubt, and no promise.

## A large update that outlasts its turn

`J49-long-update-gets-no-turn.py` is expected to fail. When a turn grew from 30 to 50 s, its `SERVICE` went from 40 to 44 s, and it is still expected to fail.
With the 10 s that it waits for its rival, an attempt lasted just over 50 s, so a race could have decided. It now lasts 54.
Somebody who did not change it has read it, and found that honest. The new script that passes, `fixed/J49-update-of-over-30-seconds.py`, has a `SERVICE` of 25 s. **So the original case, of 40 s, is not fixed.**
## Fixed cases for extras

`any_skew_comes_to_rest_without_a_busy_node` drew 48 new cases in each run, and failed about four runs in ten. [The planning was mended](a-lost-zone.md#after-a-change-of-mix-old-extras-kept-the-hosts), and both cases that it had found are tests of their own.
About one case in 20,000 still rests above the limit. So the test now runs 2,000 cases from the seed 1, which was the first one tried. Its limit and its skews are unchanged, but it no longer meets new cases.
Somebody who did not change it has read it. Each run now tries forty times the cases against the same limit, and the system was mended for both failures. But fixing the seed hides the rare cases that still fail, so the limit is no guarantee.

**It draws new cases again,** 2,000 in each run, with the same limit. That took three changes to the planner, each with its case as a test. A shard that has more than its share of the hosts now gives one up to the busiest node.
And two cases in 500,000 never came to rest, since one limit both began an extra and let it go. Both limits now have a gap. After that, 774,000 new cases passed.

## The graphs of the axioms

Three tests of reasoning asserted the short answer that was [the bug](bugs/KN31-axioms-in-a-graph-that-nobody-chose.md), for a request that named no graph of axioms, a graph without any, or a hidden one.
Two now assert the refusal and its words, and the first names a graph that has axioms. `choice.rs` has the refusals and the warning that they had. The random ones name the default graph, since a second graph may have axioms, and the test of the audit stores an axiom in the graph that it names.

## The budget of the derived structures

`structures_keep_to_their_budget_and_the_most_useful_stay` took the budget to be half of the pool. It now asks [the table](shares-of-the-cache.md), and its node has 52 MiB in place of 28, so that two structures still fit.

## The graphs of a plan in the audit

`each_route_that_gives_data_leaves_a_record_with_its_graphs` expected the record of an `explain` to have only the graph that its query names. That was [the bug](bugs/AC14-audit-goes-by-status.md), since a plan's estimates count every graph.
The case now expects all graphs, and the list for another graph has one record more. Both are still exact.
Somebody who did not change it has read it, and found it as strict, except that no plain `DESCRIBE` was left. `a_description_that_is_not_explained_has_only_its_graph` now has that.

## Extras without an overload

The two tests of `crates/node/tests/replicas/extras.rs` that need extras send light traffic, which [no longer brings any](bugs/LM4-extras-come-and-go.md). They now set `extra_replicas_from_waits_ms` to 0. Their traffic, faults and limits are unchanged.
The model of the leader's review now treats what the nodes say as having lasted for a day, since a review no longer acts on one reading. Its cases and expectations are unchanged, and `passing.rs` beside it tests the times.

## A keyed write by a JWT without the role

`a_jwt_gives_exactly_the_rights_of_its_claims` expected a 403 for a reader's JWT that repeats an applied keyed write. That was [a bug](bugs/CN2-jwts.md). It now expects a 401 there, and still a 403 for a write without a key.

## The simulation of the audit

It is new, and was changed twice while its seeds were swept. It first forbade any certain gap after passing faults, and now allows one on a node whose disk has failed or stalled; every answer must still be listed once.
And seed 24 gave the clients no more than the 50 answers that a run must have, so a run now goes on with further faults until it has them. The limit is the same.

## What a `SERVICE` is sent, and the model of missing sources

These tests of `federation` demanded forms that [real stores answer wrongly](forms-sent-to-a-service.md), and now demand the new ones as exactly:

- `values_are_sent_only_where_putting_them_into_the_pattern_changes_nothing` expects no values for five patterns with `*`, `+` or `?`, and has more patterns.
- `values_that_endpoints_misread_are_not_sent` expected `UNDEF`, and now expects neither `VALUES` nor a filter.
- The test of long strings expects a filter on their text. `silent_does_not_hide_that_an_endpoint_refuses_a_few_long_values` sends a long IRI, so that its request still has `VALUES`, and then the long string.
- `a_typed_literal_is_never_sent_as_a_binding` allows the one filter `isLiteral`, which a label now comes with.
- The endpoint of `the_single_request_for_blank_nodes_is_the_same_from_every_node` gives the subject back, since a solution without it is an error.

The differential tests' model of missing sources still demands a refusal for every missing graph that the text names. Where other parts of a clause decide a `GRAPH ?g`, it now also accepts a refusal, since it does not evaluate them; `missing_sources.txt` has those cases.
It is stricter about an unused `USING`, and about a graph that a delete has emptied. Somebody who did not change them found three of the tests and the model weaker. They were tightened as that reader asked, except that the model does not evaluate `?g`, and were not read again.

## What an independent reader said of these

The replacements for the graphs of a plan, the JWT, the budget of the derived structures and `replicas/extras.rs` were found as strict. These were found weaker, and were tightened: the command line's `--axioms` and its warning, two tests of `federation`, and the audit's simulation, whose gaps must now overlap a fault of that disk.
These stay weaker: the random tests of reasoning always name their axioms' graph, and the model of missing sources accepts either outcome for complex clauses. The test of keys in backups lacked one repeat of the test that it replaces, and now has it.

## The graphs that a clause asks for, and a cap of one solution

An independent reader found the first as strict, the second weaker only in the case that it names, and the third weaker. That one was then tightened as the reader proposed.

- The endpoint of `the_single_request_for_blank_nodes_is_the_same_from_every_node` refuses the test for a cap on rows, which its single solution now brings about. Its assertions are the same.
- The model of missing sources also accepts a refusal where a subquery's own `GRAPH ?g` has the name of a template's, which it used to excuse. `writes/asked_graphs.rs` decides that case. In return it evaluates the names of `?g` [where one part gives them](asked-graphs.md), and is strict there.
- The checker's shelves are replaced by smaller ones with `PUT`. If that is refused as a cut release, the checker sends it again with `allow-loss=true`, under a key of its own. At first it did so for any shelf, and recorded no refusal. Now it records the refusal, which breaks the check unless the sizes of that shelf call for it. It also reads the shelf before it sends again, so a refused `PUT` that was applied shows. `a_put_may_be_refused_as_cut_only_if_it_shrinks_a_large_shelf_and_is_not_applied` doctors such histories.

A second independent reader found the tightened shelves as strict: the checker's sizes are exactly the node's rule, and any other 400 breaks the check. The checker allows that refusal but does not demand it, and its read in between can fail under a fault.

## Narrow stages

An independent reader found the first change weaker, since no test bounded the time or the attempts that a fault costs in mid-chain. The second is as strict: on all shards, the last test still joins returned rows with rows from two relays.

- `with_room_at_the_entry_node_a_frozen_member_costs_a_wide_chain_no_restart_and_little_time` went with `carry_wide_stages`, whose behaviour it tested. Nothing as strict replaces it, since [the default](waves.md#narrow-stages) never had that behaviour.
- The other tests of `cells.rs` run as they did, and a second time with a band. `rows_that_came_back_are_joined_by_those_that_waited_at_a_relay` no longer has the setting.

That reader added tests that freeze, kill and restart each member in each quarter of a narrow chain, on 42 and 54 nodes. They demand the right answer within 500 ms, and at most one lost attempt, and they [found a bug](bugs/rows-wait-at-a-frozen-carrier.md).
The deleted test allowed no lost attempt. Narrow stages do not meet that, so `a_frozen_member_costs_a_narrow_chain_no_attempt` is expected to fail. No one else has read these tests.

## Hiding the check of axioms

An independent reader found it as strict, from reading the change: the margin is half a trip in place of three quarters, and the exact count of trips makes up for that.

`beside_writes_a_query_of_several_shards_hides_the_check_of_its_axioms` meant each message to take 3 ms, but `set_delay` draws from 0 to 3. So it demanded a mean gain of 3 ms from a trip of about 4, over 19 noisy samples. It failed for 3 of 25 seeds on a build where its own seed passed, and any change in the order of messages drew again.
It now fixes the delay, with the same seed, workload and margin. A trip is then 6 ms, so that margin alone would be weaker, and it also demands that the quickest queries take exactly three trips in turn and two ahead. That holds for 30 of 30 seeds, with mean gains of 4.1 to 7.8 ms. With the check awaited before the work, all 30 break both demands.
