# E8: `hexad cluster down` can signal an unrelated process

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

A node ran in a pid namespace of its own, and `down` was run outside. It sent SIGINT to the process that had the same number there. The lock on the pid file proved that the node ran, but not what the number meant.

The launcher no longer reads the number. Each node takes a POSIX record lock on `run/ID.owner`, and the launcher asks the kernel who holds it. The answer is in the asker's namespace, so `down`
stops the right process from outside a container too. If the holder has no number there, `down` signals nothing, and says where to stop it. `status` and `retire` go the same way.

It costs one more file for each node. Nodes that an older version started must be stopped by that version.

Test: `down_stops_the_node_and_not_the_process_whose_number_is_in_its_file` in `tests/tests/access/launcher.rs`. The reproduction script exited with 1 before, and exits with 0 now.

**Attempts to break it.** Another process's number was written into the pid files of a running and of a stopped node. `down`
stopped the node, and left that process alone.

From a pid namespace with 300 other processes, `status`, `down` and `retire` signalled nobody, and the last two said where to stop the nodes. But `down` in a copy of the folder that was made of links, by `cp -al` or `cp -as`, stopped the
original's nodes, since the copy shared their locks. `run/ID.owner` is now an empty folder, which no such copy shares, and `down` refuses there
(`down_in_a_copy_that_is_made_of_hard_links_leaves_the_original_running`, which fails without that). A folder on a network file system was not tried; the kernel names no process for another machine's lock.
