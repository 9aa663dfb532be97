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
