# L3: a recovery stopped the zones that still ran, and answered without their writes

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** One folder was recovered while two zones ran and acknowledged writes. When its node started, the sound nodes stopped, and it answered without those writes.

**Cause.** `hexad recover` looked for running nodes only in its own launcher's folder, and the later epoch always won, without any comparison of commits.

**Fix.** The command asks every machine that it gives up, refuses if one answers as a member, and names those that are silent. A recovered node asks them again at every start, before it serves.
When two epochs meet, each node asks all that it knows how far they have come (`membership/epochs.rs`). The log now tracks its last *write*, since elections make commits too, and every folder of a recovered epoch notes where that left the old one.
If an old voter's log holds a write that the recovery lacks, and a majority of the recovered voters has none of its own, the recovered nodes stop and leave `contested.json`. Old nodes that are serving then go on. Those that are not stop too: at first they went on, and seed 128 of the simulated operator showed them forming a quorum and taking writes that the operator, who kept the recovery, then dropped. Otherwise all old nodes stop, as before. Both sides name the commits.

The evidence is the voters' logs. An old node without a vote that turns up alone just stops, keeps its files, and says that it may hold such writes.
Beyond any fix: while a cut lasts, the recovered zone answers reads without the others' writes.

**Cost.** A recovered zone's reads, from when later writes turn up until the operator chooses. An old node now stops one round trip after it has met a recovered one, and not at once; up to 3 s if neither side has written and some node is silent.
A recovered node's start waits up to 3 s for silent machines that were given up. One more field in each log entry, in the log's state and in the identity.

**Tests.** recover: `a_recovery_is_refused_while_the_other_machines_run_and_names_them_when_they_are_silent`; replicas: `a_recovered_zone_that_has_taken_no_write_gives_way_to_later_ones_and_can_be_undone` (with each side running or starting),
`a_recovered_zone_that_has_taken_a_write_goes_on_and_the_old_nodes_name_what_it_lacks`. The reproduction script showed the bug before, and holds now.

**A test that was changed.** The simulated operator, who keeps every recovery, now also does what the new error says: moves the old folders aside, and deletes `contested.json`. Its checks are the same.

**Attempts to break it.** A zone was recovered while the other two were paused, so that the command found them silent. Once they had later writes and a load; once only a load, behind a cut, against `--single-copy`. Both times the recovered
node stopped when they met, and the other two went on with everything.

One attempt succeeded. A zone was recovered behind a cut, started, and recovered again with `--single-copy`, as its 503 advises. When the cut healed, the sound nodes stopped, and it answered without their writes, although it had taken none.
A folder noted only where the last recovery left the epoch before it. It now notes the earlier recoveries too (replicas: `a_zone_that_was_recovered_twice_gives_way_too_unless_it_took_a_write_in_between`, which fails without that).
That is one more field in the identity. The list begins anew with a recovery that could keep no log as it was, unless [the layout shows](recovered-again-from-a-damaged-log.md) that no write came in between.
A recovery with a file that lists only the survivor asks nobody. With real processes, the running nodes stopped that node before it had answered a query.
A recovered zone also gave way, with real processes, when the later write was only a `DROP ALL` or a load, when a second zone had joined it, and when it had been recovered again from that newcomer alone.
After two recoveries, undoing both brought every write back, and a rolling restart followed.
