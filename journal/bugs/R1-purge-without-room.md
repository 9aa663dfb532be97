# R1: a purge on disks that are 70% full stops all reads and writes

Status: fixed

Found by: the tester of history and purges.

**How it showed.** With 195 MiB of texts and 79 MiB free, every query got a 429 or 503 from the first erasure on. A restart did not help.

**Cause.** A replica applied an erasure by writing all touched pieces of its dictionary again. Without room it tried for ever, and so did its peers.

**Fix.** Applying an erasure takes no disk: the ids are hidden in memory. The next flush replaces the pieces one at a time, and only then makes the commit durable.
A crash between two pieces leaves a store like a half that a split has cut back: it lacks some unused terms, refuses the snapshots that had them, and meets the erasure again in the log.
The leader proposes an erasure only when every member that answers has room for it, and has made the last one durable. `keeps_memory` in `replicas/follow.rs` matches every kind of event, and states the rule for a new one.

**Other options.** Asking for room alone leaves the race of [O3](O3-disks-fill-during-a-purge.md), and does not free a cluster that has stopped. Listing the hidden ids in the manifest would need a format to which such a cluster cannot upgrade.

**Cost.** A manifest for each piece. If an erasure has committed without room, the shard cannot flush, so writes are refused as on a full disk until there is room for its largest piece.

**Test.** node: `replicas/full_disks.rs`. store: `an_erasure_needs_no_room_and_survives_a_power_cut_between_its_pieces`.

**A wrong set-up.** Both tests of `full_disks.rs` failed on about one seed in four: the purge ended, where they expected it to wait.
They left 256 KiB free beside a shard of 2.3 MiB. But an erasure needs room for only one piece, and that shard has dozens. So the disks
lacked room only if the merges happened to leave a large piece. Otherwise the purge was right to end.
Now each disk has no more free than its largest piece takes, and never more than before. Seeds, workload and assertions are the same.
A wrong guess was that removed files, while still open, counted as free: a trace of the disks showed none.
