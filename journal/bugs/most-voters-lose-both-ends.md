# P60: if most voters lose the ends of both log and note, a sound voter cannot always repair them

Status: fixed from format 16 on (J52), unless the note's copy is lost too

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** Two of three voters have their last segment and `log/voter/synced` cut off. The third has every entry. The log stops with a 503 until `hexad recover --roll-back`, which keeps everything. No answer is wrong, and nothing is lost.
The same happens if the ends are overwritten, since nothing shows that they were not cut as well.
It also happens if most voters have [lost their notes](note-that-is-gone.md), since nothing then shows that their logs are whole.

**Why those two files cannot tell.** Let the two take one more write without the third, and then cut their files at the same places. Every file is as before, but going on would now
[lose an acknowledged write without an error](logs-and-notes-that-are-cut-off.md).
The cluster must do the same in both, and a wrong answer is worse than a wait.

**What was tried.** For a while, overwritten ends were repaired if the third voter's entries filled the damaged bytes. That [lost a write without an error](log-that-is-shortened-and-overwritten.md) if the files had been shortened too.

**Fix.** [A copy of the note's last record](J25-torn-note-brings-back-a-refused-write.md) says how far each log went. The third voter repairs them if it has that much, and otherwise the log still stops.

**Tests.** log: `logs_and_notes_that_are_cut_off_on_most_voters_are_repaired_from_the_other`, `logs_and_notes_that_are_overwritten_on_most_voters_are_repaired_from_the_other` and
`voters_that_have_a_later_term_than_their_damaged_ends_mend_them_with_committed_entries` were expected to fail, and pass in format 16. Those in which the third voter lagged now run with and without the copy.
`most_voters_go_on_without_their_notes_and_any_copies` is expected to fail.
