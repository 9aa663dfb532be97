# G9: A load that commits as disks fill up stops all reads of the shard

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

Adopting a load needed a flush, links and a manifest before its commit became visible. With no room on any replica, none could go past that commit.

If an adoption fails on the disk, the store now adopts in memory (`store/src/unlisted.rs`). It reads the staged files where they are, and turns its memtables into runs in memory, so that
the order of runs holds. Its durable commit does not move. The next flush that succeeds puts all of them into the folder, and until then the staged files are kept, so that a restart
can adopt them again. This covers dictionaries, and disks that fail rather than fill.

No merge starts in that store meanwhile. No format changes.

Tests: replicas: `a_load_that_commits_on_full_disks_is_read_and_survives_a_crash`; store: `a_load_that_is_adopted_in_memory_is_read_at_once_and_durable_after_a_flush`. The script exited with 1 before, and with 0 after.

**Attempts to break it.** One fault was found, and is fixed. The log clears a replica's mark once it has applied the commit that set it, which used to mean that a load was durable there.
A node whose last sync of a staged file had failed, and which the load had therefore not counted, could now adopt that file in memory and be counted again, although a power cut might take the file away.
A store with unlisted runs now reports only its durable commit as applied (replicas: `a_replica_that_a_load_did_not_count_stays_marked_until_it_has_synced_the_load`, which fails without that).
So a node that restarts with such a load on a full disk serves reads, but is not ready and counts for no write until it has room.

Nothing else was found. Random histories now adopt in memory after a full disk or a failed sync, with and without `--replace`, among merges, copies, splits, kills and power cuts
(store: `loads_that_are_adopted_in_memory_are_exact_through_crashes_merges_and_splits`; 150 seeds were run). On a real cluster a `--replace` committed on full disks, and its graph was exact then,
after all nodes were killed while full, once there was room, and after another kill. The staged files stayed until there was room. `hexad recover` in that state was read, and not run.

Plain loads, loads that made a hub and `--replace` then met `ENOSPC`, `EROFS` and failing syncs on all of a shard's replicas, at random moments, on one, three and six real nodes. Every query was answered, and was exact.
So it was on three file systems that were really full, also after every node had been killed. One more way to lose reads was found: a node that restarted could not make its folder `spool` again, and exited. It now starts, and makes the folder when it can
(repair: `a_node_starts_on_a_disk_that_has_no_room_for_a_folder`, which fails without that). A replica that restarts on a disk whose *syncs* fail gives a 503 until they work, since it cannot tell what is durable.
