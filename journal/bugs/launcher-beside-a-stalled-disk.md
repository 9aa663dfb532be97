# `hexad cluster up` hangs, and starts nothing, if one node's disk has stalled

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** Every call on node 1's folder blocked. `hexad cluster up --wait 8` never ended, and started no node that was down. It held the launcher's lock meanwhile, which `down` needs.

**Cause.** Before it starts anything, the launcher reads the epoch and the access policy from every node's folder, and did so without a limit.

**Fix.** Each folder is read on a thread of its own. One that has not answered after 10 s counts as one that cannot be read, with a warning, and is left to its node, which makes the same checks. The case now exits with 1, since node 1 is not ready.

**Cost.** Each stalled folder adds 10 s to `--wait`. The launcher's own files, in `run/` and `logs/`, are still read without a limit.

**Test.** repair: `the_launcher_starts_the_other_nodes_beside_a_folder_that_blocks`, which does not end without the fix.

**Attempts to break it.** Six real nodes were started cold with one folder stalled. The command warned, and exited with 1 after 20 s. Once the disk answered, that node served every triple.
