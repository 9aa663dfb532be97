# P60: if most voters lose the ends of both log and note, a sound voter cannot always repair them

Status: beyond any fix

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** Two of three voters have their last segment and `log/voter/synced` cut off. The third has every entry. The log stops with a 503 until `hexad recover --roll-back`, which keeps everything. No answer is wrong, and nothing is lost.
The same happens if the ends are overwritten, since nothing shows that they were not cut as well.
It also happens if most voters have [lost their notes](note-that-is-gone.md), since nothing then shows that their logs are whole.

**Why no fix can keep the promise.** Let the two take one more write without the third, and then cut their files at the same places. Every file is as before, but going on would now
[lose an acknowledged write without an error](logs-and-notes-that-are-cut-off.md).
The cluster must do the same in both, and a wrong answer is worse than a wait. A further witness, in a place that a cut does not reach, would narrow this, and was not tried. It could be damaged too.

**What was tried.** For a while, overwritten ends were repaired if the third voter's entries filled the damaged bytes. That [lost a write without an error](log-that-is-shortened-and-overwritten.md) if the files had been shortened too.

**Tests.** log: `logs_and_notes_that_are_cut_off_on_most_voters_are_repaired_from_the_other`, `logs_and_notes_that_are_overwritten_on_most_voters_are_repaired_from_the_other` and
`voters_that_have_a_later_term_than_their_damaged_ends_mend_them_with_committed_entries`, which are expected to fail.

The status holds for the files that a voter has now. A further witness, synced with every write and kept outside the log and the note, would often survive this damage, and could then tell how far the log went. That would cost a sync
and a new format, and was not tried.
