# A recovered voter answers without later writes for as long as nobody can tell it of them

Status: beyond any fix

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** A zone is recovered while the others are only out of reach, and they take a write. The recovered zone answers reads without it [while the cut lasts](l3-recovery-beside-a-running-cluster.md). It also does if one of its nodes
[has heard of that write](recovered-voters-never-hear.md), until that node has reached the voter. That takes a moment, or for as long as the node is down or cut off.

**Why no fix can keep the promise.** All that the voter can read or hear is what it would be had the other zones been destroyed, as the operator said, and had its neighbour merely failed. It must serve then.
A voter that *starts* does wait, since it must hear from every member that could have got a vote (replicas: `a_recovered_voter_that_starts_waits_for_a_neighbour_that_has_heard_of_later_writes`).
One that is running cannot, or any one dead node would stop the cluster. Nor would that help while no neighbour has heard either.

**What avoids it.** Make sure that the zones which are given up have stopped. `hexad recover` refuses if one answers, and names those that are silent. The old folders keep the writes, and `hexad recover --undo` brings them back.

**Test.** replicas: `a_recovered_voter_that_is_cut_off_does_not_answer_without_later_writes`, which is expected to fail.
