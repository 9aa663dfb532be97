# `recover --undo` dropped acknowledged writes unasked on a machine without a voter

Status: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** After a recovered zone had taken writes, the voters' machines refused `hexad recover --undo` without `--roll-back`, but every other machine went ahead. An operator who then kept the recovery
had lost each shard whose replicas were all on such machines.

**Cause.** The command looked for writes only in a voter's log, and took a folder without one for a folder without writes. A voter whose log lagged would have done the same.

**Fix.** A folder whose node has run since the recovery needs `--roll-back`, unless there is proof that it holds no write: its layout still awaits a second zone, or the logs of all the voters are at hand and show none.
See `may_hold_writes` in `crates/node/src/recovery/undo.rs`.

**Cost.** On several machines, undoing a recovery that could take writes needs the flag even if it took none.

**Tests.** recover: `no_machine_undoes_a_recovery_unasked_unless_it_can_tell_that_there_was_no_write`, which fails without the fix. `a_recovery_that_could_take_writes_is_undone_unasked_if_all_the_logs_show_none`
shows that the flag is not asked for without need.
