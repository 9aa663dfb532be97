# H6: A launcher that is interrupted leaves a node that `up` waits on for ever, and `down` does not stop

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

The launcher wrote a node's pid after it had started it. Killed in between, it left a file that was locked and empty. That counted as a node that was down, so the next `up` waited for the lock without a limit, and `down` stopped nothing.

A locked file now means a running node, whatever it holds. The node writes its own number, and the launcher learns it from the kernel ([E8](e8-down-signals-a-stranger.md)). The file is emptied only once it is locked, and the wait for the lock has a limit. It costs nothing.

Test: `a_node_whose_number_was_never_written_counts_as_running` in `tests/tests/access/launcher.rs`. The reproduction script exited with 1 before, and exits with 0 now.

**Attempts to break it.** The pid file of a running node was emptied. `down` still stopped it.
Fourteen launchers got `SIGKILL`, `SIGINT` or `SIGTERM` as their first, second or third node appeared. `up` and `down` worked afterwards, and left no process. A launcher did hang [beside a stalled disk](launcher-beside-a-stalled-disk.md).

`down` also exited with 0 and left a node running if that node had been taken out of `cluster.toml`. It now goes by the files in `run/`, and does not read the settings
(`down_stops_a_node_that_has_been_taken_out_of_the_clusters_file`, which fails without that). If `run/` itself is deleted, the launcher knows of no node.

`down` also exited with 0 and left a node running whose pid file had been deleted, or replaced as by `sed -i`. A node now counts as running while either of its two locks is held
(`a_node_whose_pid_file_was_deleted_or_replaced_counts_as_running`, which fails without that).

`down` in copies that were made by `cp -a`, `cp -al` and `cp -as`, with a bystander's number in the pid file, stopped neither the original nor the bystander.
In the original, `up` without the pid file started no twin, and `down` with the bystander's number stopped only the node.
