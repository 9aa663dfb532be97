# C14: a backup reported success before its folder was durable

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Under strace, `hexad backup backups/week-1/monday` never synced `week-1` or `backups`.

**Cause.** The folders were made without a sync of their parents. A node made its own folder in the same way.

**Fix.** Both sync every folder above theirs, whether or not it is new (`sync_ancestors`). For one that may not be read they sync the file system.

**Cost.** A few syncs for each backup and each start of a node.

**Test.** `a_backup_syncs_the_name_of_every_folder_that_it_makes` in tests/tests/cut_short.rs. The reproduction script exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** Under strace, a backup went to a relative path through a symbolic link, with `..` and two new folders in it. The backup's folder and every real folder above it were synced.

Each of a backup's ten syncs was made to fail in turn. It exited with 1, except for the two of its claim, which is deleted anyway. `hexad dump FILE` synced only the file's own folder, and not even that if it could not be read. It now syncs
as a backup does (`a_dump_syncs_the_name_of_a_folder_that_was_made_for_it`, which fails without that).
