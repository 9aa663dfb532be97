# The log stopped if most notes could not be read, or were torn on full disks

Status: fixed

Found by: the tester of [the note's copy](J25-torn-note-brings-back-a-refused-write.md).

**How it showed.** Two of three voters had such notes, and sound copies and logs. Queries got 503s for the 40 s that were watched.

**Cause.** An I/O error ended the reading before it came to the copy. And a torn note was only ever begun again, which takes room.

**Fix.** A note that fails three reads counts as gone if its copy is intact, and is begun again. A scan now reads the note once, where it did so for each question, since an error can pass between two readings.
Without room, the next write pads a torn note in place.

**Cost.** None in a sound cluster. [What a lone copy is worth](old-copy-hides-a-damaged-note.md) applies here too.

**Tests.** log: `most_voters_go_on_although_their_notes_cannot_be_read` and `most_voters_go_on_although_their_notes_were_torn_on_full_disks`, which both fail without the fix, and
`a_voter_that_lagged_does_not_vouch_for_short_logs_whose_notes_cannot_be_read`. As an expected failure, the first allowed 9 s for a check that begins by sleeping for 20, so it could never have passed. It now makes that check as its neighbours do.
