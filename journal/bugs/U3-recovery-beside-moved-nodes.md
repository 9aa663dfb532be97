# A recovery gave up nodes that ran at other addresses than its file had

Status: fixed

Found by: a tester of recovery.

**How it showed.** Two nodes had moved, one at a time, and the third machine's file was not told. `hexad recover --give-up-absent` there said that they did not answer, and went on while they served.

**Cause.** It asked only the machines in the file.

**Fix.** It also asks the members of the survivors' newest layout, unless the file has no address in common with that. It is then a copy for a drill, and those are the original's nodes.

**Test.** membership: `a_recovery_finds_running_nodes_that_its_file_does_not_list`.
