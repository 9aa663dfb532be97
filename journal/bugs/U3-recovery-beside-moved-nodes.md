# A recovery gave up nodes that ran at other addresses than its file had

Status: fixed

Found by: a tester of recovery.

**How it showed.** Two nodes had moved, one at a time, and the third machine's file was not told. `hexad recover --give-up-absent` there said that they did not answer, and went on while they served.

**Cause.** It asked only the machines in the file.

**Fix.** It also asks the members of the survivors' newest layout, unless it is a copy for a drill, and those are the original's nodes.
At first, a file with no address in common with the layout passed for a copy. A tester moved the survivor's disk to a spare machine, and had the bug again. Now a survivor's original must answer too.

**Cost.** A drill is refused while the original runs without any of the nodes whose copies are recovered. Nothing tells that from the bug.

**Test.** membership: `a_recovery_finds_running_nodes_that_its_file_does_not_list`.
