# A part of a file replaces a graph if its writer cannot be seen

Status: beyond any fix

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it shows.** A program writes some whole statements to a file, and then dies, or closes the file for over a second. `hexad load --replace` takes what is there for the release, and exits with 0. So it does if the writer
is on another machine or hidden from the command's user, or is the calling script itself. SPARQL's `LOAD` of a file sees a writer only by its next write, within a second.

**Cause.** The file has the same bytes and metadata as a shorter release that is finished, and that one must load. [D7](d7-file-that-changes.md) lists the writers that can be seen, and are refused.

**Why there is no fix.** No wait is long enough for a writer that has died, and N-Triples, N-Quads, Turtle and TriG do not mark their ends. Only the writer knows. It can say so by renaming the file when it is whole, or by using a
compression or a syntax that does mark its end. hexad's own dumps are [marked](c5-killed-dump.md).

**Test.** `a_file_whose_writer_has_closed_it_for_a_while_replaces_nothing` in `published_data`, which is expected to fail.
