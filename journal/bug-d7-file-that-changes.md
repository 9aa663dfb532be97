# D7: A file that shrank or was rewritten during a load was committed in part

Status: fixed

The command read to whatever end it found, so a file that was emptied or written again meanwhile gave a part of a release, or a mixture of two.

Each file's inode, size and times of modification and change are noted when the inputs are listed. At its end the read fails unless they are the same, and the end is where the size says. That covers a file that
changes before its turn, and standard input that is a file. `LOAD` of a `file:` URL compares the same metadata.

The cost is that renaming a file or changing its mode during a load fails the load too.

Tests: `a_file_that_changes_during_a_load_fails_it` in `published_data`, and `a_file_that_changes_while_it_is_read_does_not_end_well` in `hexad-formats`.

The reproduction script exits with 1 on 3cbfda1, and now with 0.

**Attempts to break it.** A file was replaced by renaming before its turn, and another was changed in place with its time set back. Both loads failed.

Thirty such changes, in each syntax and compression, failed their loads too. But a file to which a slow writer added whole lines ten times a second replaced a graph with 800 of its 3,000 triples, since it was read between two writes.
With `--replace`, every file is now looked at again when all the input has been read, and not before its last write is a second old (`a_file_that_is_still_being_written_replaces_nothing`, which fails without that).
That delays the replacement by a file that has only just been written for up to a second.

A writer that paused for longer was still missed, as a stalled `curl -o` would be. The command now looks in `/proc` for a process that has one of its files open for writing, and refuses if there is one. It passes over
a file that one of its own callers has open both ways, since that is how programs hand over a temporary file. A read lease cannot tell those apart, works only for the file's owner, and is refused on NFS whether or not there is a writer.
A file whose time is in the future got no second to settle, and now does (`a_file_whose_writer_has_stalled_replaces_nothing`, which fails without the look in `/proc`). The cost is that look, and that a script must close its output before it loads it.

What is left is beyond any fix in the command: a writer that has closed the file or has died, or whose open files the kernel does not show to this user, leaves the same bytes and metadata as one that has finished. docs/loading.md says so.
