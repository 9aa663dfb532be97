# A replaced half of the voters and old copies of the rest answered without a write

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** Of two voters, one was frozen and replaced, and the cluster acknowledged a write. After a power cut the other started on an old copy, beside the old process, which had woken. A third member knew better, but was still down.
Queries were answered without the write. Half of any even number of voters could do the same.

**Cause.** [An earlier fix](second-voter-waits-for-a-silent-member.md) let half of the voters end the wait for silent members, if they were admitted. A replaced process that still runs counts as admitted.

**Fix.** They end it only for a process that a quorum has already answered (`voter/survey.rs`). That is the case which the earlier fix was for, since a node is given a vote only after that. A process that has just started waits.

**Cost.** If half of the voters restart together, as either of two does, the log waits for every member that is not given up or retiring, or for an empty node in its place. The 503 names them.

**Test.** replicas: `a_replaced_process_and_an_old_copy_wait_for_the_other_members`. Without the fix it gets the old answer.

**Attempts to break it.** With real processes, every node was restarted in turn: with two voters among four nodes, at each size while growing from one node to four, and after shrinking from six to three and to two, with the retired machines switched off.
Cold starts followed, and one of two voters was replaced by an empty node. Each served again within 2 s, with every write. While another member was dead, a restart of one of two voters, or of a lone voter, waited as the cost says.
`hexad cluster retire` cannot end that wait, since it needs the log. An empty node did.
