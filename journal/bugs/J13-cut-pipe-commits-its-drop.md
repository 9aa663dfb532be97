# J13: a cut pipe committed its `DROP`

- **Found by** reading the journal, and reproduced by the test of known faults.
- **Showed** as an empty or partial graph, with exit 0, when the producer of `DROP; INSERT; INSERT` was killed between two operations.
- **Cause.** The guard looked only for a last `;`. Any other cut between operations leaves a valid update.
- **Fix.** An update from a pipe that can remove any triple needs `--allow-removal`. A file or a terminal on standard input does not. An argument that a failed `$(…)` has cut before its `;` cannot be told from one that was typed.
- **Test.** `a_piped_update_removes_nothing_without_the_users_word`. The whole updates of `an_update_whose_producer_dies_after_the_removal_is_not_sent` and `an_update_from_a_pipe_leaves_time_for_the_signal_that_may_have_ended_it` now pass the flag, and so must the control of the script that showed the bug.
- **Cost.** Scripts that pipe removals must change. With the flag, a cut goes unseen as before.
- **Why a cut argument stays open.** `hexad update "$(producer)"` starts after the producer has ended, with the same arguments, environment and files as a typed `hexad update 'DROP GRAPH <g>'`. So any rule that refuses the one refuses the other.
- **Tried, and not adopted.** [Asking for the flag on arguments too](../variants/flag-for-removing-arguments.patch) makes `J13-argument-that-was-cut.py` hold. But it refuses every typed `hexad update 'CLEAR GRAPH <g>'`, which the interface promises, and so failed
  `a_write_whose_key_a_recovery_has_lost_is_not_applied_again_and_new_writes_go_on`. Nor does it save the graph: a script that builds a `DROP` and an `INSERT` then works only with the flag, and is cut as before.
