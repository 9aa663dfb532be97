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
