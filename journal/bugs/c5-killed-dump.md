# C5: a killed dump loaded as if it were whole

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** `hexad dump > all.nq` was killed, and `hexad load` took the 32,768 quads of 400,000 that it had written.

**Cause.** N-Quads that are cut between two lines are valid, and only a dump that saw its own failure marked it.

**Fix.** A dump begins with a comment, and ends with another that counts its quads. Every reader of documents refuses a text that has more beginnings than endings, or
fewer lines than the endings count (crates/formats/src/dump_marks.rs). Only counts are compared, so dumps can still be sorted or joined.

**Cost.** A dump has two comment lines, which the tests and the checker that compare dumps line by line now pass over. A dump from which lines were removed on purpose loads only without those comments.
A dump that 3cbfda1 made has no marks, and is not checked.

**Test.** `a_dump_that_is_cut_between_two_lines_is_refused_by_every_reader` in tests/tests/cut_short.rs, and the tests in dump_marks.rs, which cut at every byte. The reproduction script exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** A cut dump was refused when it was compressed, read leniently or as TriG, given CRLF, followed by a whole dump or by its own last line, or cut
after its first line with `--allow-empty`. A sorted dump and one made by 3cbfda1 load.

**Independent check of the changed tests.** backup.rs, load.rs, machines.sh and the checker's copies.rs pass over only lines that begin with `# hexad dump `, and compare
all else as before. The two tests that wait for a dump to begin read 100 bytes instead of one, which again is after its snapshot is taken. They are as strict.

A cut dump still loaded if its lines ended in carriage returns, or if empty lines stood for its missing quads or came before it in Turtle. These are now refused
(`other_line_breaks_and_empty_lines_hide_no_cut`, which fails without that). One that was read as Turtle after other text, as in `cat schema.ttl dump.nt`, was not checked, since a mark might there be inside a literal.
Turtle's lexer now notes the marks among its comments, and the triples are counted (`other_turtle_before_a_dump_hides_no_cut`, and the test in cut_short.rs, which fails without that).
Twenty-seven odd terms, the results of odd expressions and blank graph names came back alike from a dump and from a backup.

**Why the marks have lines of their own.** They make `wc -l` two more than the number of quads, which G8's script takes for a fault. No form without those lines is as strict:

- As comments at the end of the first and last quads, they are missing from a dump that is killed before its first quad, or cut just after that quad's dot. And quads come in no fixed order, so two sorted dumps of the same data would differ.
- Before the first quad and parted from it by a carriage return, the mark makes `grep -v '^#'` drop that quad.
- Holding back each write's last dot shows a killed dump, but not a copy that is cut between two lines.
