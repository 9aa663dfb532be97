# H4: one changed bit in `identity.json` kept a node from starting

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** The node stopped with advice that was misleading, or that threw a replica and a vote away, although an intact `identity.copy` lay beside the file.

**Cause.** Only `hexad recover` read the copy.

**Fix.** Every reader falls back on the copy, and a start writes both again at once. The copy may be one step behind, which is safe because nothing acts on a new identity before both are written. `recovery.json`, `superseded.json` and the
new `contested.json` hold their line twice, each with a checksum (`membership/notes.rs`), so one damaged place costs nothing and two are never misread. If the identity and its copy are both damaged while the node is stopped, nothing says whose
the folder is, and it is still refused.

**Cost.** Those notes have a new format.

**Tests.** node: `no_changed_bit_of_the_file_changes_what_is_read`, `a_note_outlasts_any_changed_bit_and_is_never_misread`; replicas: `a_node_starts_from_the_copy_of_a_damaged_identity_and_writes_both_again`.
The simulation's corruption no longer spares `identity.json`. Two unit tests of the identity that expected a refusal now remove the copy first. The reproduction script showed the bug before, and holds now.

**Attempts to break it.** The node started with the file emptied, cut short, overwritten with other bytes, and naming an older format. With the file deleted it refuses the folder and changes nothing, which is meant: the rest may be gone
too. `hexad recover` on a damaged file still asks for `--roll-back`, and then keeps everything.
On three nodes at once, a random bit was changed in the copy, the file, the copy and the file again, with a start after each. All four starts succeeded.

## Both files damaged

**How it showed.** On 445307c7, seed 164 of `the_promises_hold_when_files_cannot_be_read` ended with a node that refused its folder. Four bits had been changed on its disk within five seconds.

**Cause.** A running node repairs the two files only once it has registered, and this one could not, because its ballot lay on a bad sector. So damage to both added up until its next start.

**Fix.** Two copies that are damaged in different places still hold every byte. The start of one is joined to the end of the other, at each place where they differ, and the checksum says when that is whole.
Repairing earlier would only have narrowed the gap, and does nothing for a node that is stopped. Damage to the same place of both is still refused.

**Test.** node: `a_file_and_its_copy_are_read_together_unless_they_are_damaged_in_one_place`.

**Again, on c7846567.** Seed 59 of `the_promises_hold_when_every_connection_takes_three_seconds_to_open` changed a bit of the file, one further on in the copy, and one still further on in the file. No single splice avoids all three.
Where the two differ in up to twelve bytes, every choice among those is now tried (`flipped_bits_that_alternate_between_a_file_and_its_copy_are_undone`).
