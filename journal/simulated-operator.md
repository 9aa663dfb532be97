# An operator in the simulation

**Problem.** Twenty thousand seeds of crashes and cuts passed, and yet an operator's ordinary mistakes lost acknowledged
writes. The simulation founded one cluster, never changed its file, and let only one zone at a time lose a disk. So the
mistakes had tests of their own, one each, and nothing tried them at a bad moment or one after another.

## Decisions

**Rounds, not one more kind of fault.** We first thought of adding the operator's acts to the list of faults. But most of them
stop every node, or swap a folder that another fault would then copy or wipe, so the cluster would mostly be down, or
beyond any promise. A run now has four rounds. A round of ordinary changes has every fault. A round with a mistake or an
emergency has only faults that lose no data, and may interrupt a change. After each, the cluster must become whole.

**Two checks.** Replaying the writes in commit order is exact, but it needs one serial order, and a recovery uses commit
numbers again. So one test keeps that check and the usual clients, and its operator never accepts a loss. In the other, each
write can be found again by itself, and each answer is tagged with its cluster and epoch. One growing set of whole writes must
explain all answers. An accepted loss cuts that history at one commit, and the check goes on from there.

**An exception needs a reason that the system does not supply.** A recovery from all zones, or all but one, may lose nothing,
whatever its plan says. Nor may `resume` when no disk was swapped. A recovery from one zone must keep at least what that
zone's replicas had synced. Only `resume` beside old or empty disks is taken at its word.

## What it found

| how often | symptom | why it was there |
| --- | --- | --- |
| 8 in 1,400 | **Acknowledged writes lost, and their commit numbers used again,** when all disks were unmounted and put back one at a time. | The first disk to come back was a voter's that had lagged. The others, still on empty folders, joined it. Every voter had then answered the survey, which was taken as proof that nothing was missing. That holds for disks that are gone, but these were about to return. |
| 1 in 1,400 | A founder could never be retired. | It was the only voter. A second zone got its vote before the heir was ready, and between two zones no vote changes hands. The retiring voter now goes first. |
| 1 in 2,000 | A new cluster of one zone never became ready. | A disk was full when a shard's first store was created. That was tried once, and after it only copying from a peer, of which there was none. |
| 1 in 4,000 | **A recovery that had failed stopped the whole cluster,** and told the operator to move its folders aside. | Each machine checks only its own report. One whose folder had not changed since a drill took the drill's plan, while the others refused it. Started again, it was in a later epoch, and every other node gave way. A recovered folder now begins its epoch only once all survivors have the same. |
| 1 in 4,000 | **A node was retired while it held the only synced copy of a shard,** in a cluster of one zone. | Its successor had the data in memory, and crashed after the log was trimmed. The old replica kept its files, as designed, but only members are asked for copies. The node now stays a member until the successor has synced as much. |

For the first, the log now waits while a majority of the voters have new folders and no log. A folder stops being new once a quorum
has told it how far the log has come, since from then on it can show that commits are missing. Counting empty logs alone would
be simpler, but a voter that has only just been given its vote has one too.

The price is that a cluster of three whose two disks are really gone no longer goes on from the third by itself. It needs
`hexad recover`, as the manual always said. Nothing can tell a lost disk from an unmounted one. We rejected going on and
stopping the returning node when it disagrees: by then clients have read one history and written another.

Three kinds of failure were the simulated operator's own, and it now does what a real one would have to:

- A new node whose file has only old addresses cannot join, since no member can tell it of the new ones. It is restarted with the new
  file, unless its folder says that it has joined before. We could have had it believe any caller, but then an empty stranger could answer in place of a member that is down.
- If a second cluster is founded by mistake, a machine whose own disk was still empty joins it again. Where such machines are most of the
  file, the real nodes stop and say so. Their folders are now emptied, all at once.
- In a cluster of one zone, a shard can move to a folder that stands in for an unmounted disk. Putting the disk back would then replace
  the only copy, so that folder stays.

## Still so

- Until every survivor of a recovery has started, none of them stops the old zones.
- The operator never cuts a cluster down to fewer zones, and never starts old zones behind a cut from a recovered one.
  [founding.md](founding.md) says why nothing can be promised there.
- The commands are called as functions. What `hexad recover` checks about machines and paths is tested on real processes only.
- A recovery is checked to keep every file that it replaces. What a node sets aside after `resume` is checked only by the tests of `resume`.
- The log can wait needlessly: if a founder is so slow that it has no log yet when a second of three loses its disk, it takes `hexad recover`.
- Only empty folders can be told apart. If most voters come back as older copies at once, and the rest had lagged, writes are still lost.
  Trying it showed something worse: a newer disk that was then put back rejoined, and answered with a write that the others lacked. Its voter compares
  only entries that it knows to be committed, and a power cut loses that note. So a replica now compares the term of its last synced commit
  with the log's, and stops its node. That misses two histories that began the same term. Skipping a random number of terms at every cold
  start would tell those apart too, but it changes every election after a restart, and has not been tried.
