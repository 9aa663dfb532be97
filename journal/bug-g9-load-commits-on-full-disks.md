# G9: A load that commits as disks fill up stops all reads of the shard

Status: fixed

Adopting a load needed a flush, links and a manifest before its commit became visible. With no room on any replica, none could go past that commit.

If an adoption fails on the disk, the store now adopts in memory (`store/src/unlisted.rs`). It reads the staged files where they are, and turns its memtables into runs in memory, so that
the order of runs holds. Its durable commit does not move. The next flush that succeeds puts all of them into the folder, and until then the staged files are kept, so that a restart
can adopt them again. This covers dictionaries, and disks that fail rather than fill.

No merge starts in that store meanwhile. No format changes.

Tests: replicas: `a_load_that_commits_on_full_disks_is_read_and_survives_a_crash`; store: `a_load_that_is_adopted_in_memory_is_read_at_once_and_durable_after_a_flush`. The script exited with 1 before, and with 0 after.
