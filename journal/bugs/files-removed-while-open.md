# A node whose folder was emptied while it ran still counted as a durable copy

Status: fixed

Found by: a tester of the core, on real processes.

**How it showed.** With one zone of three down, `rm -rf` emptied the folder of a running voter in another. For 20 s, about 130 writes were acknowledged with one copy. With only `shards` removed,
the node stayed `ready`, and its zone whole, for 60 s.

**Cause.** The log appends to its last segment and its note through files that it holds open, and those writes and syncs succeed after the name has gone. A replica reads its runs in the same way. Only the scrubs looked for them by name.

**Fix.** After the syncs of each job, and before anybody is told of it, the log's writer checks that the names of both files still lead to the files that it has open (`Disk::check_is_in_place`). If one was removed, moved or
replaced, that is damage: the job fails for good, and the voter starts again and catches up from the others, [as a stand-in](log-lost-while-running.md) if its whole log is gone. The check is not part of every sync, since other files are rightly removed while they are open.

A node also looks for the manifest of each replica once a second, when it checks its disk, and quarantines a replica whose folder is gone or empty.

**Limits.** A zone can count for about a second after only its replicas' folders have gone. A single older segment, snapshot or run that is removed is found as other damage is, on reading or by a scrub.
A node's folder that is itself moved or removed [counts as a failing disk](folder-moved-while-running.md), and is not repaired.

**Cost.** Four calls of `stat` for each job of the log, and one a second for each replica. Their time was not measured.

**Test.** log: `a_voter_whose_open_files_lose_their_names_acknowledges_nothing_from_them`; replicas: `a_zone_whose_files_are_removed_while_it_runs_counts_for_no_write_until_it_has_them_again`. Both fail without the fix.
runtime: `an_open_file_is_in_place_only_while_its_name_leads_to_it` holds the real and the simulated disk to the same behaviour.

**Attempts to break it.** At first a replica was quarantined as soon as its manifest was gone. A tester of the fix showed that a shard's last replica then lost its data, with an explicit error, where the next flush used to write the manifest again.
It does so again (replicas: `a_replica_that_has_lost_only_its_manifest_writes_it_again`, which fails without that).
