# The log stops if most notes cannot be read, or are torn on full disks

Status: open. Nothing is lost, and no fix has been tried

Found by: the tester of [the note's copy](J25-torn-note-brings-back-a-refused-write.md).

**How it showed.** Two of three voters had such notes, and sound copies and logs. Queries got 503s for the 40 s that were watched.

**Cause.** `read_note` gives up at an I/O error before it looks at the copy. And, by reading, a torn note is only ever begun again, which takes room.

**Lead.** Take an unreadable note for one that is gone, and pad a torn one in place. Its readers would have to share one reading, since an error can pass between two.

**Test.** log: `most_voters_go_on_although_their_notes_cannot_be_read` is expected to fail. The full disk has none.
