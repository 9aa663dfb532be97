# Old voters went on beside members whose disks were unmounted

Status: fixed, in the end by [asking for the flag](J1-one-unmounted-member.md)

Found by: looking for relatives of [M8](m8-unmounted-disk.md) and [M10](m10-members-forget-commits.md).

**How it showed.** At a cold start, every voter that had a write had an old disk. Every member that saw the write had one that failed to mount. The cluster answered without the write, although sound disks showed it and nobody had passed `--replaces-lost-disk`.

**Cause.** A survey waits for every member that could have a vote, and took an empty one's answer like any other.

**Fix** (`voter/roll_call.rs`). A member's answer now shows whether it comes from its own folder, from an empty one, or from an empty one that was started with the flag. Without the flag, an empty member is let in at a cold start only if

1. more than half of its zone has answered from its own folders, and
2. some other member without a vote has.

The first covers two zones that are restored from snapshots beside a third whose disks are not mounted. The second covers small clusters, where the voters are themselves most of each zone: nine nodes with six old voters and
three unmounted members pass the first. A member is also let in if every other node has its own folder. Otherwise the log waits, and the 503, the nodes' logs and `cluster up` name the machines and both ways on.

**What is left, and why no node can detect it.** Let *W* be the members that saw the write and start empty. Every other disk is from a moment *t* before the write, or has been off since *t*.
Now take a second run, in which the power failed at *t*, no write followed, and the disks of *W* broke and were replaced. Both runs have the same bytes on every mounted disk and the same flags, so every node reads, sends and decides the same.
So for each *W*, a rule either loses the write in the first run or asks for the flag in the second. The interface promises that the second goes on when one disk or a few are new, and among 400 machines that is nearly every cold start.
The rule can only choose how unlikely the first run must be. It used to take old voters alone. It now also takes old disks in more than half of each zone that *W* touches, and in every member outside *W* that was running,
of which there is at least one. That is a restore of nearly the whole cluster, which goes back in time with or without *W*. With four or seven nodes, *W* can be the one member without a vote.

| option | why not |
| --- | --- |
| Ask for the flag for every empty member. | It leaves nothing, but one replaced disk would hold up every cold start. |
| Ask only if most members without a vote are empty, in more than one zone. | It misses two restored zones beside an unmounted third. |
| Only the first condition. | With eight or nine nodes it never applies while the voters have folders, so the loss stays as it was. |
| A new field or message for the kind of folder. | It could be sent only in a later format, so a cluster that had not been upgraded would keep the loss. The answer's history says it instead: none from an empty folder, only the founding from a declared one. The last commit that it has heard of still counts. |
| An empty member refuses to answer. | What it has heard from machines that the old voters do not know would be lost. |

**A wrong first version** let a single empty member in only under the two conditions, which a zone of two nodes never meets. That made the test which was expected to fail pass: six nodes, three voters, node 4 empty and all other disks old.
But `a_zone_that_lacks_a_shard_is_refused` starts the same six nodes with node 4 empty and all other disks current, without the flag, as the interface allows, and it failed. The two tests are the two runs of the argument above, so no rule passes both.
The first stays as the record of what is left.

**False alarms that had to be ruled out.** Three other kinds of folder look new, in that no quorum has confirmed them:

- *A member that has just been added.* It now notes that it replaces nothing (`is_original`) before it asks to be added. In seed 20 of the operator's simulation its disk failed just then, and a peer introduced it meanwhile; that now waits too.
  One that cannot reach the voters until it has been introduced may still ask for the flag, if the power fails in that second beside another empty folder.
- *A recovered folder,* which is known by `before-recovery`.
- *A folder that has lost only `log`.* It still has `last-commit` and its stores, and answers from them.

A node also writes `last-commit` as it joins, and not a second later, so that every node that has been ready counts as having its own folder.

**Tests.** replicas: `old_voters_wait_while_all_other_members_are_unmounted`, the last four of `lost_disks.rs`, and for what is left `old_voters_wait_for_the_unmounted_disks_of_the_members_that_know_better`, which is expected to fail; simulation: `voters_on_old_disks_wait_beside_members_on_empty_folders`,
for which `plant-bugs.sh` has `trust_empty_members`.
