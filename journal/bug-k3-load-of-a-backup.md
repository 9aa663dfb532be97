# K3: `hexad load` took a backup's parts for separate documents

Status: fixed

**How it showed.** `hexad load BACKUP` exited with 0, but broke the blank nodes that span parts, and did not notice a missing part.

**Cause.** Each file gets blank nodes of its own, and nothing marked a part as one.

**Fix.** `hexad load` refuses a part that lies beside a backup's manifest or claim, and names `hexad restore`. New parts also bear the marks of a dump (C5), so one that is renamed, piped
or sent over HTTP is refused too. All the parts in one stream are a whole document, and load.

**Cost.** Each part has a comment line. Parts that 3cbfda1 wrote are recognised only in their folder.

**Test.** `a_backup_is_loaded_only_as_one_whole_stream` in tests/tests/cut_short.rs. The reproduction script exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** A backup's folder, a symbolic link to one part, and the folder of a backup made by 3cbfda1 were all refused.
