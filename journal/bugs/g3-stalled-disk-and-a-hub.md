# G3: One stalled disk keeps a hub spreading for ever

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

The turn to spread a shard's hubs belongs to its first replica that says it is ready, and one whose disk had stalled said so for ever. Every load's commit waited.

A node whose disk is [sick](g1-stalled-disk-stops-its-zone.md) now says that it is not ready, so the turn passes on after 5 s. A replica that fails to read
the hub's entries three times in a row is taken out of service and rebuilt, as after a failed scrub, which also passes the turn on. That second case has no test of its own.

Tests: replicas: `a_sick_disk_holds_up_no_hub`. The script exited with 1 before, and with 0 after.

**Attempts to break it.** Its script was run again on a busy machine, and exited with 0. The change was read, and nothing was found. The case of reads that fail was not run.
It was run later: with every read of a leader or a follower failing, a load that made hubs ended within 9 s.
