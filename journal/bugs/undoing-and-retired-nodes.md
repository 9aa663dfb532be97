# `recover --undo` passed over the nodes that had been retired since the recovery

Status: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** The lost nodes of a recovered cluster were replaced and retired. `hexad recover --undo` then exited with 0, but their old folders, with the only copies of a write, stayed aside, and the cluster never became ready.

**Cause.** The command went through the nodes of the cluster's file that are not retired.

**Fix.** It goes through all of them. Before it changes a folder, it takes each node whose old folder comes back off the file's `retired` line. It cannot tell when a node without such a folder was retired, and does not edit a file
that is named by `--config`, so it prints the line that is left and says what to take off.

**Cost.** None.

**Test.** recover: `undoing_a_recovery_brings_back_the_nodes_that_were_retired_since`, which fails without the fix.

**Attempts to break it.** A tester of the fix found that the damaged folder of a node that was retired before the recovery now stops `--undo`, and that the error named no folder. It still stops it, since a folder that cannot be read
may belong to the cluster that comes back. But the error names the folder, which can then be moved aside (`an_undoing_names_the_folder_that_it_cannot_read`, which fails without that).
