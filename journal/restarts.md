# Restarts: a voter that cannot trust its disk

**Problem.** A and B acknowledge a write. B comes back from last week's image and votes for C, while A is down.
The write is gone, although A survived. Raft does not cover this, and no checksum shows it: the image is valid.

## The options

| | stalls when | loses a write when |
| --- | --- | --- |
| trust the disk, as Raft does | a majority is down | one disk is rolled back |
| abstain only with an empty disk | the same | one disk is rolled back |
| always abstain; start cold with a majority | a majority is down | one disk is rolled back, and the survivor is slow to boot |
| always abstain; start cold with all but one of five | two are down at a cold start | a zone's two voters are rolled back, and the survivor is down |
| **always abstain; start cold with all** | any voter is down at a cold start | no copy survives |

The promise is "never lost while one replica survives", and only the last row keeps it. The missing voter may
always be the one survivor. The price is real: a cluster that restarts whole, with one voter dead, waits for
it, for an empty machine in its place, or for `hexad recover`. With three voters, so does a restart of one
while another is down.

That price was later found too high. [Six voters](absent-voters.md) avoid it.

## The rule

A starting voter surveys the others (`voter/survey.rs`), and gets a *floor*: the end of the newest log. Until its
own synced log reaches the floor it stands for nothing, and votes only for a candidate that has reached it. That
one rule covers a warm restart and a cold start alike. In a cold start, only the newest log can win.

Three things took longer to see than the rule.

**Forgotten votes.** Of five voters, R votes for X in term T+1, restarts empty, and surveys the three others, who
are still in T. X then gets one of their votes, and wins with R's forgotten one, while R backs the old leader. This
is the unstable quorum of Michael et al. Their cure is a vector of restart counts on every message, which would
reach deep into the library. Here the majority that answers promises not to vote in T+1, so the forgotten vote
can win nothing. That is enough only if X cannot be further ahead, so a voter that is asked for a pre-vote first
moves up to the candidate's term. The *fence* is used only when a voter does not answer, so never with three.

The fence has since been replaced by [those very vectors](incarnations.md), which also cover an old process that still runs.

**Answers are not simultaneous.** A survivor may answer just before it gets an entry, and the leader just after it
has lost it. So the survey makes two passes.

**Damage is an old disk.** A voter that finds a bad frame, on a read or in its scrub, restarts, cuts its log there,
and catches up. There is no second repair path to get wrong. The risk is that *all* voters cut. Each frame
therefore says what was committed when it was written; sound frames behind the damage prove how far the log went,
and a floor below that stops the log with a message, rather than reuse commit numbers. What it cuts is
[set aside](unreadable-files.md), and an I/O error is not damage.

A failed sync is not a restart. The writer cuts the file back, writes the batch again, and keeps trying, while
heartbeats and snapshots go on. That is how a full disk keeps serving reads. A leader in that state hands over.

## Bugs that tests found

The first three came from the whole-cluster simulation, which has faults that the log's own test lacked or
met too rarely.

- **Acknowledged writes lost with a single disk.** Of voters 1, 2 and 3, voter 2 could not sync. Voters 1 and 3
  committed ten writes and then the removal of 1, which deleted its log. Then 3 was wiped. The survey heard from
  "all voters", 2 and 3, and went on without the writes. Raft lets a voter help to commit its own removal, and
  does not care that this leaves one copy. *My own test hid it*: I had noticed that a swap of voters loses a copy,
  and had made the test count the swap as a disk fault, instead of asking why the system should lose one. Now a
  leader stops counting a voter once its removal is in the log (`voter/removal.rs`), a dismissed voter keeps its
  files until the others have committed without it, and the test makes no allowance.
- **A failed sync, and then a restart.** The tail was readable from the page cache, the sync at start-up
  succeeded without writing it, and a later power cut left a hole in the middle of the log. I had handled this
  within one process, and forgotten that the kernel outlives it. A start now writes the last segment anew. The log's
  own test met it in 4 of 1,600 seeds, all with a single voter, where no peer can paper over it.
- **A fence that nobody passed.** I assumed that fenced voters would time out and stand in T+2 themselves. But
  they were all abstaining, and the one voter that could stand asked for T+1 for ever, and was ignored. They now
  refuse it with that term, which moves it on.
- **Replicas ahead of every voter** (found by reasoning about `hexad recover`, then reproduced). Two voters are
  wiped while the third lags; a replica has applied commits that no log holds. The writes are beyond any promise,
  but the log would have given their numbers to others, and the replica would have skipped those. Without a
  leader, the survey now asks every member for the newest commit that it has seen.
- **The same loss again** (8 of 10,000 whole-cluster seeds, once slow disks were among the faults). The leader that
  proposed a removal was wiped, the leaving voter was elected, and counted *itself*. I had thought of this case and
  argued that one more fault would be needed. The simulation supplied it. Such a leader now holds back
  acknowledgements until there are enough without its own.
- **One zone acknowledging for three** (found by the independent checker). After `hexad recover`, the emptied
  zones were `ready` some seconds before they had votes, and writes were acknowledged by the only voter. Now writes
  wait as soon as a second zone has a member and no vote, and a zone is ready only with its vote and every shard.
- **A damaged ballot that nobody noticed** (the independent checker again). The scrub read the entries and the base, but
  not the small files that only a start reads. A start survives a bad ballot, so nothing was at risk, but the damage
  stayed. The ballot and the saved layout are now scrubbed, and written again from memory.

## Can the tests fail?

Each of these was planted by hand, and `cargo test -p hexad-log --test simulated` was run with its 24 seeds.

| planted bug | named tests that fail | seeds that fail |
| --- | --- | --- |
| vote at once after a restart | 3 | 5 |
| survey, but ignore the floor | 0 | 5 |
| no sync | 7 | 23 |
| the leader alone confirms a snapshot | 1 | 0 |
| re-sent appends are not recognised | 1 | 12 |
| a new leader trusts old lookups | 0 | 16 |
| a heartbeat's commit is believed | 3 | 7 |
| the tail is only synced at a start | 1 | 0 |
| a leaving voter counts | 0 at first, now 1 | 0 |
| no fence | 0 at first, now 1 | 0 |

The test for the leaving voter passed with the bug in place, because an earlier check refused the swap before it
got that far; it now asserts which of the two happens. The fence's test shows only that nobody leads the fenced term. That
this is enough rests on the argument above: the race needs an order of three messages and a restart that no seed has produced.

## What is not covered

- The question to all members is best effort. If two zones' voters lose their disks, *and* every replica that is
  ahead of the third is down at that moment, nothing notices. Use `hexad recover` after losing a majority of disks.
- A node that was once the only voter, and returns with that disk, listens for a leader for 250 ms. If it is cut
  off then, it cannot know that the cluster has grown.

## `hexad recover`

It works on stopped folders, and makes the survivors a cluster with one voter and a new name. Keeping the old
placement would have been simpler, but needs no command: empty machines in the old places do that by themselves.
The new name is what keeps out an old node, whose commits have numbers that are now in use again.

A zone's replicas can be ahead of its voter, since a feed takes commits from any zone. So the command goes on from
the newest commit that every shard can reach, by replay or by rolling back, and says so if that drops anything.
Dictionaries are not versioned, so ids are then counted on from the highest that any of them holds.

The voter's log may also end in entries that were [never committed](reading-the-engine.md#the-log-and-the-write-path).
