# D7: A file that shrank or was rewritten during a load was committed in part

Status: fixed

The command read to whatever end it found, so a file that was emptied or written again meanwhile gave a part of a release, or a mixture of two.

Each file's inode, size and times of modification and change are noted when the inputs are listed. At its end the read fails unless they are the same, and the end is where the size says. That covers a file that
changes before its turn, and standard input that is a file. `LOAD` of a `file:` URL compares the same metadata.

The cost is that renaming a file or changing its mode during a load fails the load too. A writer that pauses for the whole of the load cannot be seen.

Tests: `a_file_that_changes_during_a_load_fails_it` in `published_data`, and `a_file_that_changes_while_it_is_read_does_not_end_well` in `hexad-formats`.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

**Attempts to break it.** A file was replaced by renaming before its turn, and another was changed in place with its time set back. Both loads failed.
