# G10: a read of the log that raced a truncation was taken for damage

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** It was found by reading. A voter would have stopped and started again as if its log were corrupt.

**Cause.** A read measured the segment, and then read a span that ran past the wanted entries. If the writer cut off a deposed leader's entries in between, the short read was reported as corruption.

**Fix.** After a short read, the file is measured and read again. Only the wanted frames decide whether there is damage. Eight short reads in a row are an I/O error, which is tried again.

**Cost.** None.

**Test.** log: `a_read_that_races_a_cut_of_later_entries_finds_no_damage`, with two threads on a real file. There is no script.

**Attempts to break it.** By reading only, since the race cannot be provoked from outside the process. If the file is cut and grows again between measuring and reading, only bytes behind the wanted
frames change, and those are not decoded. No fault was found.

The other readers were read too: the feed, the scrub, the advance of the Raft snapshot and the files of keys. Each asks only for entries that are applied, and so synced, or takes a removed file for trimmed.
