# B12: a recovered zone acknowledged writes that were in one zone only

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** After `hexad recover --zone a`, one node acknowledged five writes of five. Nobody had asked for a single copy, and no client was told.

**Cause.** The recovered layout lists only the survivors, and the leader took any cluster whose members are in one zone to want one copy.

**Fix.** The layout has a note, `awaits_second_zone`, which a recovery sets if it leaves one zone, unless the operator passed `--single-copy`. While it is set, the leader refuses
writes, repeated idempotency keys and the steps by which a load brings in data, with a 503 that names both ways on. Reads, dumps and backups work. The note goes when a second zone joins; from then on
the rule for any cluster of several zones decides. A cluster that had one zone before, by its layout and by its file, needs no flag. The choice is part of the epoch's id, so machines that were given different
flags do not start together. The command now always says that writes which only the absent folders hold are dropped.

**Cost.** No writes between a recovery and the end of the first copy to another zone. The layout has one more field, on disk and on the wire.

**Tests.** recover: `a_recovered_zone_serves_reads_and_backups_but_takes_no_write_until_a_second_has_joined` (it fails on 3cbfda1), `a_cluster_that_only_ever_had_one_zone_takes_writes_after_a_recovery`;
replicas: `survivors_that_disagree_on_a_single_copy_do_not_start`. The reproduction script showed the bug before, and holds now.

**Tests that were changed,** because they demanded writes in the lone zone. Each now recovers with `--single-copy`, and is otherwise the same: recover's
`one_zone_keeps_every_write_works_alone_and_grows_back_to_three`; membership's `after_a_recovery_empty_founders_join_the_survivor_and_old_folders_stay_out`; the tests in `replicas/membership.rs` that
use `recover_from`; `tests/machines.sh`; and the checker's `recover-damaged`.

**Attempts to break it.** A `PUT`, `CLEAR ALL`, `DELETE WHERE`, a keyed write and a load of three triples were sent to the lone zone: after the recovery, after a second one without `--zone`, while a second zone was copying,
after that zone had died, and after a third recovery. None was acknowledged.

With real processes, a recovered zone also acknowledged no write after a node had joined in the same zone, after a second and a third recovery, or after a second zone had joined and died at once. Retiring that zone was refused without `--fewer-zones`.
