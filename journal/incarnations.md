# Incarnations: which process is the voter

**Problem.** Of three nodes, freeze node 1, start it elsewhere on an empty folder, and wake the old process. Both counted as
voter 1. Each was a majority with one other voter, and acknowledged writes were lost. [Three hunts](hunts.md) had found relatives of this,
and the cause was always the same: a quorum counted node *numbers*, and a number says nothing of what its process remembers.

Two earlier mechanisms were answers to the same cause. The [fence](restarts.md#the-rule) made a forgotten vote harmless, and the
[seal](absent-voters.md#three-things-that-the-count-alone-gets-wrong) a forgotten acknowledgement. Both assumed that the old process was dead.

## The options

| | covers | does not cover |
| --- | --- | --- |
| Fence by the address in the layout (883b932) | peers that have the new layout | peers that lag; the time before the new process registers; a new machine at the same address |
| An id for each folder, as in Kafka | empty disks | copies of a disk, which have the same id. And an emptied voter needs a commit to be admitted, so five of six could not restart with a zone's disks empty |
| Incarnations checked in the handshake | every peer that has met the new process | a candidate or a reader that has not, and that counts the old process together with a peer that has |
| **Incarnations, with a crash vector on whatever counts towards a quorum** | all of these | old processes that are a majority by themselves |

The last is the crash-consistent quorum of Michael, Ports, Sharma and Szekeres. [We had turned it down](restarts.md#the-rule) because it seemed to reach
deep into raft-rs. That was wrong. The vector rides on our own envelope, and forgetting a voter takes two public calls: a leader resets that voter's
progress, and a candidate becomes a follower.

## The rule

Each start of a process, and each start of its voter, is a new incarnation. The voters that it surveys sync that to their disks before they
answer, and every majority includes one of them. Votes, acknowledgements and the answers to probes and surveys carry the sender's vector of
the voters' latest incarnations. So whoever counts a majority learns of the new incarnation in the same moment, and discards what the old one said.
A process that reads a later incarnation of itself in any vector stops.

This replaced the fence, the seal, the rule that a pre-vote moves the term, the wait of 300 ms before either, and the leader's guess that a follower
which rejects entries has lost its disk. A restart beside a silent voter no longer costs a term.

**Choosing the number.** An empty folder knows of no earlier incarnation, so a process takes one more than the highest that any peer reports, until a quorum has
recorded it. That alone is safe, but a start that failed after telling a single peer would later stop its healthy successor. So the first guess is the
time of day. If the clock is wrong as well, the successor may stop once, and nothing is lost.

**The later process wins,** even if the earlier one is healthy. A process started by mistake should not stop a healthy node, so a start first asks
whether its node already answers at the address that the log lists, and refuses if so. That check is a courtesy; safety does not rest on it.

**A full disk does not hold up a survey.** If the vector cannot be synced, the voter answers all the same and tries again later. Until then its disk counts as an
old copy. Waiting would have meant that one full disk and one restart stop three voters.

**Nodes without a vote** have incarnations too, which the voters keep in memory and return with each confirmed snapshot. My first version missed an idle node whose
feed survived a short freeze: it never asked for a snapshot. A node now also asks when the layout changes its address.

## `hexad cluster resume`, where no design helps

After three of six voters have gone on alone, only their disks say so. Suppose that two of them return as older copies, and the third is down. The other three then see exactly
what they see after a power cut with one voter away and a zone's disks old, and [they must go on after that](absent-voters.md). No message can tell the two apart,
since none is sent. Likewise each half of a partition sees the other as dead. Guessing from which zones are silent closes some of these cases and never all.

So the command refuses when exactly half of the voters are missing, unless the operator passes `--confirm-stopped`, and says what that vouches for. The one guess that we had
(`may_hide_resumption`) stays as a second line of defence.

Copies of *all* the former voters are the same kind of case: they look like a restart of the cluster. Only the cluster's file can say otherwise, by listing machines that the
copies do not know. Waiting for every such machine would also stop a restart in the middle of growing a cluster, so only a folder of a single zone does that. It now does so after a recovery too, for machines that were added since.

## Can the tests fail?

The tests of the fence and the seal checked only that a term was skipped; [nobody had produced the races](absent-voters.md#can-the-tests-fail) that they were for. Their replacements in
`crates/log/src/incarnation/tests.rs` script four peers around one real voter, and deliver the forgotten vote or acknowledgement before and after the news of the restart. Each
also runs without the restart, where the same messages must elect or commit.

The simulated operator now replaces a frozen node, wakes the old process, and lets the two take turns with a part of the cluster each.
With incarnations ignored (`count_a_replaced_process` in `plant-bugs.sh`), 2 of the 40 seeds tried fail, one with a stale answer. All four scripted tests fail too.


That move also found two flaws in the simulation. A disk image that was restored onto another disk could give two folders the same number. And a seed could go two ways, because a voter
that woke to several pre-votes read an election timeout that raft-rs had just drawn from its own generator.
