# J12: `--replace` passed over damaged data that was named like a note

- **Found by** the independent test of [the first fix](J12-data-named-like-a-note.md).
- **Showed** as 80 of 1,000 triples gone, with exit 0, when `release-42-genes.txt` had a bad first line. So did data in UTF-16, or without its prefixes. A `README.txt` that began with "(2026)" was refused.
- **Cause.** Only what a parser accepted counted as data, and that included the triples of a list.
- **Fix.** Lines that have the shape of a statement count too, and a list alone does not.
- **Test.** New cases in `data_that_is_named_like_a_note_is_not_passed_over`.
- **Cost.** A `README` that is mostly examples must be moved out of the folder.
