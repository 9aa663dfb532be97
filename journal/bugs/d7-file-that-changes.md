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
its own callers, since programs often keep open a file that they hand over. A read lease cannot tell those apart, works only for the file's owner, and is refused on NFS whether or not there is a writer.
A file whose time is in the future got no second to settle, and now does (`a_file_whose_writer_has_stalled_replaces_nothing`, which fails without the look in `/proc`). The cost is that look.

At first a caller was passed over only if it had the file open both ways. That refused finished files in 8 of 15 ordinary uses, such as Python's `open(path, "w")` or a shell's `exec 3>` and `9>>`, where the command even named itself as the writer.
Callers now never count, nor do programs that have the file under a caller's descriptor number, such as a `tee` after the command. A subshell that has it does count, since it writes with that number
(`a_script_may_keep_a_finished_file_open_but_not_in_a_subshell`, which fails without that). Four kinds of stalled writer are still refused. A caller that has more to write, or a program that writes with the inherited number, looks like one that has finished, and is seen only by its next write.

That let six more stalled writers replace a graph with a part: one that shared the script's standard output; two that had opened the file themselves and got the caller's number, as `tee` does beside Python; a subshell and a forked child,
when the command did not inherit the file; and a subshell of a shell that had made way for the command. A descriptor now counts as merely inherited only if its position and flags are the caller's too, it is not a standard one, and its process has started
another program since it was forked (`a_stalled_writer_is_not_taken_for_a_program_that_only_inherited_the_file`, which fails without that). Five ordinary uses still load. The cost is that an idle fork of a script that keeps the file open fails the load, which names it.

A folder that gained a file after it was listed replaced a graph without that file. It is now listed again when all has been read (`a_folder_that_gains_a_file_during_the_load_replaces_nothing`, which fails without that).

A script that kept its finished file open, and started other programs meanwhile, was then refused: 17 of 30 loads beside three threads of Python that ran `true`. Each of two looks had found some child that was about to start its program.
Only a process that is there at every look now counts, and a fork is watched for three seconds (`a_script_that_keeps_a_finished_file_open_may_start_one_program_after_another`, which fails without that). All 30 then loaded.
An idle worker of a forked pool still fails the load, since it looks like a writer that has stalled.

Three more writers left a part in the graph's place. Two had the file under another name: a hard link, and standard input that was deleted. Descriptors are now also found by their inode, on Linux 5.14 and later (a case of
`a_file_whose_writer_has_stalled_replaces_nothing`). The third was `rsync`'s hidden file in a folder, which now counts as an unfinished download (a case of `a_folder_with_an_unfinished_download_does_not_replace_a_graph`). Both cases fail without that.

Found by: a developer, by reading (the two faults below).

Counting only what is there at every look missed a stalled writer whose place another process took, as when a download is tried again. Every look now covers all processes, and a program that opened the file itself, or has it as its output, is also
continued by another such process within a second (`a_stalled_writer_counts_although_another_process_takes_its_place` in `hexad-load`, which fails without that). A file whose writer ends at just that time loads up to a second later.
A first form of this stopped at the writer of another file with the same name, which three tests caught (now also `the_writer_of_another_file_with_the_same_name_does_not_count`).

A folder was refused for a hidden file such as `.genes.nt.backup`. `rsync` lets only its owner read its file. So one that others may read, and whose ending is all small letters or all digits, is now passed over (a case of `a_folder_with_an_unfinished_download_does_not_replace_a_graph`, which fails without that).
On a file system that keeps no modes, about one in 180 of `rsync`'s names is so missed.

`DROP GRAPH g ; LOAD <file:…> INTO GRAPH g` still took 800 of a slow writer's 3,000 triples. In an update that can remove triples, a file must now also stay unchanged for a second after its last write

A developer who attacked the fix again, and a tester of the clients, each found that `DROP GRAPH g ; LOAD <file:…> INTO GRAPH g` still took 800 of a slow writer's 3,000 triples. In an update that can remove triples, a file must now also stay unchanged for a second after its last write
(`a_file_replaces_a_graph_only_a_second_after_its_last_write` in `load_operation`, which fails without that). Such an update waits for up to that second. A node does not look for writers in `/proc`.

What is left has [an entry of its own](writer-that-cannot-be-seen.md).
