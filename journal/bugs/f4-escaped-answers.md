# F4: answers are escaped outside the memory accounting

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** One literal of 200 KB in 60 columns took a node of 128 MiB to 159 MiB.

**Cause.** A batch's terms were escaped all at once, and a whole row went into one chunk. Both were counted afterwards.

**Fix.** A batch is escaped at once only if its rows are surely under 64 KiB and the memory has been reserved first. Otherwise
each row becomes a list of pieces that borrow their text, and is escaped a kilobyte at a time into chunks that may end inside a
row. That holds for every format, and refuses nothing.

**Cost.** A batch with a long term escapes each term once for each use. In XML, a space at the edge of a slice is written as a
reference. Not timed.

**Test.** memory: `a_row_that_repeats_a_long_literal_is_escaped_piece_by_piece`, which fails on 3cbfda1, and
`a_long_literal_reads_back_from_every_format`. The writer's property tests now take both ways. `F4-escaped-answers.py` exited with
1 before, and with 0 now.

**Attempts to break it.** Six clients at once asked nodes of 128 MiB for literals of 2 MB of control characters in nine columns,
for `DESCRIBE` and a `CONSTRUCT` of 5,000 triples, and for a variable whose name has 100 KB, in JSON, XML, JSON-LD and RDF/XML.
They also grew such literals with `CONCAT`, `REPLACE`, `ENCODE_FOR_URI` and `GROUP_CONCAT`. The peak was 100 MiB.
