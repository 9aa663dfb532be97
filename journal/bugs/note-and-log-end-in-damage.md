# The last write vanished without an error if the ends of both the log and its note were damaged

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** With real processes, as in [A10](a10-last-entry-after-a-power-cut.md), but the last 256 or 512 bytes of the segment and of `log/voter/synced` were zeroed on both holders, or the last 200 or 300 cut off.
The cluster answered 200 without the write. Two more cases were found by reading, and shown in simulations:

- The damage covered two entries, and the third voter had only the first. The cluster went on with that.
- A note was cut within its last record, and the voter was started. A recovery then no longer doubted the last entries, and would have left them out.

**Cause.** A torn end of the note was put down to a crash, and so was a torn end of the log, each by itself. But each file is synced before the other is written, so no crash tears both. Where the note did count as lost,
damaged bytes were taken for one entry, however many there were. And only a recovery's report looked for a cut record, which a start writes over.

**Fix.** If the log ends in damage and the note's last write is not whole, the note counts as lost (`crates/log/src/storage/scan.rs`). The damaged bytes then stand for as many entries as they can have held: one for each
header that is left, and one for each 36 bytes of the rest. The voter claims that bound in surveys and reports for as long as it keeps the damaged file. A start writes the doubt about a cut record into the new note.

That bound alone stopped the log even if the third voter had every entry. So such a voter now [mends](a9-logs-damaged-in-different-places.md) its log from the others', and drops the bound once their entries fill as many bytes as it has set aside.

That bound has since been [given up](log-that-is-shortened-and-overwritten.md) for a log whose end is overwritten, since the file may have been shortened too.

If both files are *cut*, nothing says how many entries followed the one that was cut through. That has [a fix of its own](logs-and-notes-that-are-cut-off.md).

**Cost.** If most voters have such damage over several entries, the log stops for some seconds while they mend. In [some cases](most-voters-lose-both-ends.md) it needs `hexad recover --roll-back`, even if another voter has everything. A start reads the note once more.

**Tests.** log: `a_note_and_a_log_that_both_end_in_damage_are_not_taken_for_a_crash`, `a_voter_that_lagged_does_not_vouch_for_damage_that_may_hide_further_entries` and
`a_start_keeps_the_doubt_about_a_note_that_is_cut_within_its_last_record`. All fail without the fix. The four cases with real processes now get a 503 that names the entries.

**Attempts to break it.** Somebody else found [three ways round it](logs-and-notes-that-are-cut-off.md), and [four in which it claimed a loss that there was not](crashes-taken-for-lost-ends.md).
Room that is held in advance does not lengthen a file, so it is never read as zeros. A workload with real power cuts and overlapping faults found nothing.
