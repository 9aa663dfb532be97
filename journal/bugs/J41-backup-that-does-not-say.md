# J41: a backup that did not say counted as public

- **Found by** reading the journal, and reproduced by the test of known faults.
- **Showed** as protected data in a public cluster, from a backup of 0.1.0 or one with a changed bit in its manifest. And a dump kept the mode 644 of the file that it replaced.
- **Cause.** A missing `needs_token` meant "no". A dump copied the old mode.
- **Fix.** The field is always written, and a missing one means "yes". A dump always has the mode 600.
- **Test.** `a_backup_that_does_not_say_counts_as_protected` and `a_dump_or_backup_is_private_although_its_place_was_open`.
- **Cost.** Public data that 0.2.0 backed up in N-Quads needs the flag too. A published dump needs a `chmod` each time.
