# A voter forgot that it may have lost entries before it had them back

Status: fixed

Found by: a tester of [the earlier fix](note-that-is-gone.md), by reading

**How it showed.** In a simulation. Two voters took a write that the third missed. One of them lost its note and most of its log, and the leader began to repair it with a Raft snapshot. The power failed before the entries had followed,
and the leader then lost the write too. The cluster went on without it.

**Cause.** A voter keeps its claim to entries that it may have lost in its note, as a doubt. Before entries are removed, the note is lowered, and that cut the doubt back to the log's new end. After its next start the voter so passed
for a sound one that had never had the write. Besides a Raft snapshot, an overruled entry lowers the note, and so does a write that is tried again after a failure.

**Fix.** A doubt that reaches beyond the log stays when the note is lowered (`SyncedNote::lower` in `crates/log/src/storage/synced.rs`). It goes once the voter has caught up.

**Cost.** Until then the voter counts as damaged, as it did before the first step of its repair. No more is written, and no format changes.

**Tests.** log: `a_voter_that_is_being_repaired_does_not_vouch_for_a_second_loss` is the case itself. `a_voter_claims_what_it_may_have_lost_until_it_has_caught_up` cuts the power at each write of all three ways to lower the note.
Both fail without the fix.

**Attempts to break it.** A tester showed it on real processes: the build before the fix lost the write in two runs of two, and the one after it waited in both. With only that voter damaged, the cluster came back.
