# K3: `hexad load` took a backup's parts for separate documents

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** `hexad load BACKUP` exited with 0, but broke the blank nodes that span parts, and did not notice a missing part.

**Cause.** Each file gets blank nodes of its own, and nothing marked a part as one.

**Fix.** `hexad load` refuses a part that lies beside a backup's manifest or claim, and names `hexad restore`. New parts also bear the marks of a dump (C5), so one that is renamed, piped
or sent over HTTP is refused too. All the parts in one stream are a whole document, and load.

**Cost.** Each part has a comment line. Parts that 3cbfda1 wrote are recognised only in their folder.

**Test.** `a_backup_is_loaded_only_as_one_whole_stream` in tests/tests/cut_short.rs. The reproduction script exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** A backup's folder, a symbolic link to one part, and the folder of a backup made by 3cbfda1 were all refused.

Seventeen more ways were refused for a backup of four parts and its dump: parts that were renamed or decompressed, read leniently or as Turtle or TriG, given by `LOAD` or by several pipes, and joined with one missing or repeated. All four in reverse order load whole.
But a dump that was split, and joined again without its first piece, loaded half of its quads with exit status 0, since only a beginning turned the check on. An ending that counts more quads than there are lines is now refused too
(a case of `a_dump_is_refused_wherever_it_is_cut_and_whatever_follows`). A piece from the middle of a dump has no mark, and is N-Quads like any other. So is a last piece that has been joined to so many other lines that the count is met: only counts are compared, so that dumps can be sorted and joined.
