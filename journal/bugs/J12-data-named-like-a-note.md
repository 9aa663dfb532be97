# J12: `--replace` passed over data that was named like a note

- **Found by** reading the journal, and reproduced by the test of known faults.
- **Showed** as 450 of 5,000 triples gone, with exit 0, when they came as `genes.txt`.
- **Cause.** A note was known by its name alone.
- **Fix.** Its first 4 MiB are also read in each syntax, and one statement fails the load. A `README` may still quote one after other text. Hidden files are never part of a folder, as before.
- **Test.** `data_that_is_named_like_a_note_is_not_passed_over`.
- **Cost.** Notes are read.
