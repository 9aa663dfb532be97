# L1: a refused write could appear after a recovery

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** A `PUT` with `If-Match` reached the leader just as its zone was cut off. The others went on, a rival won, and the `PUT` got a 412. Those zones were then lost, the
old leader's zone was recovered, and the graph was the refused `PUT`'s. A 409, a 503 and an aborted load could come back in the same way.

**Cause.** A recovery kept a log's tail unless a survivor contradicted it. It had to, since a write was acknowledged before any disk said that it was committed.

**Fix.** Each voter now syncs its commit index, in the note of [A10](a10-last-entry-after-a-power-cut.md), whenever that rises, and tells the leader. The note has its room in advance, so this works on a full disk.

- A voter counts for [its zone](b5-zone-that-missed-a-load.md) only up to the commit that it has noted (`voter/acknowledgement.rs`). So both zones of an acknowledged write know that it is committed.
- A recovery keeps entries only as far as a note, a frame, a store or a saved layout of some survivor shows them to be committed (`recovery/history.rs`). The rest stays in `before-recovery`.
- That alone would let a recovery take back a write that a query had shown, even with every folder at hand. So a snapshot, and the answer to any record, waits for the notes of a majority. A query does not
  wait: it reads the last commit that a majority has noted. Splits and repairs still ask for the newest (`ReadPoint::newest`).
- An old folder that meets a recovered zone counts only its committed writes (`last_write.rs`). Otherwise the very entries that the recovery left out would have stopped it.

**If the note is damaged,** the last entries may have been acknowledged, and the first promise comes first. They are kept, but only with `--roll-back`, and the command says that they may be refused writes. No fix can do better, since
the two cases then leave the same bytes. A note counts as damaged if it is missing, if both copies of its last record fail their checksum, or if it lacks more than one batch of the log's entries. The doubt is written into the new note,
so a restart does not hide it. A note that has lost exactly its last batch looks like a power cut before that batch was acknowledged. That is an older copy of the file, and the write is then safe only in its other zone.

**Cost.**

- A write waits for a second round trip between the voters, and a third sync on each. Under load the note of one batch is written with the entries of the next.
- A zone that was not one of a write's two may hold its entry and still leave it out, if the power failed before it noted the commit.
- A new leader confirms snapshots one round later. That made the longest write of `writes_go_on_soon_after_the_election` too long, so writers now hear of a leader when it is elected, and their records wait there until it takes office.
- The note's records are longer, and it holds 896 KiB. A folder that 3cbfda1 wrote is refused, since its format is 7. The messages between nodes, and the reports of `hexad recover`, have changed.

**Tests.** replicas, `refusals.rs`: `a_write_whose_precondition_failed_is_not_recovered`, `a_write_that_met_a_conflict_is_not_recovered` and `a_load_that_was_aborted_is_not_recovered`. The others there guard
the first promise and the snapshots. The simulation's judges of a recovery excused a deposed leader's entries, and no longer do ([replaced-tests.md](../replaced-tests.md)).

**Script.** It exits with 1 on 3cbfda1, and with 0 now.

**A fault of this fix.** A new leader could answer a write before it could confirm a snapshot, and until then its status said that it did not lead. It now says so from when it takes office (log: `a_leader_whose_disk_fails_hands_over`).

**Attempts to break it.** Damage to two files of one voter did, which is [fixed](doubt-lost-behind-a-damaged-entry.md). These did not:

- Real processes were killed all at once under five writers, with a zone already down, and each remaining zone was recovered alone: 1, 3, 4 and 6 nodes, in one to three zones.
  All twelve recoveries kept every acknowledged write, without `--roll-back`, and every write could be read at once on any node.
- Every user of a snapshot was read for whether it needs the newest commit. Those that do ask for it, or append a record first, whose answer waits until it is readable.
- The scripts of the A, B and L bugs hold, and so does the checker with `--faults short --also rivals,graphs`.
- A folder of 3cbfda1 is refused by `cluster up` and by every form of `recover`, with no byte changed, and runs again under 3cbfda1. Its backup and its dump load exactly.

In [twelve later runs](b5-zone-that-missed-a-load.md) with real processes, some 4,000 writes were refused, and none was in any recovered zone. An old copy of a single segment [could bring one back](hint-vouches-for-overruled-entries.md).
