# A voter applied overruled entries from an old copy of a segment, if their term was later than its note's

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** Only in a test, made to break [an earlier fix](needless-doubts-about-a-log.md). A voter held an uncommitted entry of term 4. A later leader replaced it with one of term 2, which was committed.
Before the voter had any entry of that leader's own term, it crashed, and its segment went back to an old copy. At its start it applied the overruled entry, and a recovery's report called that committed.

**Cause.** The note's commit index was trusted unless the log ended before the note's last entry, by term and then by number. A log that ends in a later term passes that check without having the entry.

**Fix.** If the log lacks that entry, the note vouches for none of its entries (`crates/log/src/storage/scan.rs`). The voter learns from the leader which are committed, and a recovery has a doubt about them.

**Cost.** A voter that had lost entries, and crashes just as a later leader replaces them, can leave the same files. A recovery then has that doubt needlessly.

**Test.** log: `overruled_entries_that_have_come_back_are_not_taken_for_committed_although_their_term_is_later`. Without the fix, it applies the overruled entry.

**Attempts to break it.** The test starts the log twice, and also has a note that reaches beyond the log. Somebody else then found [other witnesses that still vouched for those entries](hint-vouches-for-overruled-entries.md).
