# Power cuts, and damage that had been repaired, were taken for lost entries

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** In attempts to break [the fix for damaged ends](note-and-log-end-in-damage.md), which had caused these. In each, a voter claimed to have lost entries. If most voters do, the log waits for an operator.

- With real processes, two followers had both ends damaged, one after the other, under one leader. The first was repaired, and the second never was.
- Such a repaired voter claimed its old loss again, once a power cut had torn its log.
- One power cut left intact frames behind a hole, and a second garbled the note before the voter had caught up.
- A sync of the log or of the note failed, the next try wrote the other file, and the power failed.

**Cause.** The bound on the lost entries may lie far beyond the log's real end, and neither the process nor its note gave it up. A torn note made every file that was set aside a doubt. And after a failed write, the writer did not keep to the rule
that each file is whole before the other is written.

**Fix.** A voter that has been admitted claims no loss, and takes the doubt beyond its log out of its note. If only the note's last write is torn, the record before it says what is in doubt. After a failed write, the torn file is mended first
(`crates/log/src/storage/writer.rs`).

**Cost.** One more write of the note after such a repair, and after a failed one.

**Tests.** log: `damaged_ends_that_have_been_repaired_are_not_held_against_a_later_start`, `two_power_cuts_are_not_taken_for_damage` and `failed_syncs_and_a_power_cut_are_not_taken_for_damage`. All fail without the fix.

**Attempts to break it.** By somebody else, by reading only. No kill, power cut, full disk or room given back was found that the fix newly takes for damage.
