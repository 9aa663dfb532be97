# Which Raft

**Problem.** Consensus must come from a library, but three things that we need are not in any: a voter that
distrusts its own disk ([restarts](restarts.md)), a snapshot confirmed in one round trip
([the commit path](commit-path.md)), and a run that a seed replays.

## The options

Only raft-rs was built. The other column is from openraft's design, and not from a trial.

| | raft-rs 0.7 | openraft 0.10 |
| --- | --- | --- |
| shape | a core without I/O: we call `step` and `tick` | its own tasks and timers, behind traits |
| dropping or correcting one message | a `match` before `step` | in the network layer, racing its tasks |
| randomness | one draw, the election timeout, which can be overwritten | through its runtime trait |
| what we must write | the driver: about 300 lines | storage and network adapters |
| build | protobuf code generation | Rust alone |

**Chosen: raft-rs**, for the second row. Abstention has to read the term and the log's end, and decide on a
message, in one step. With a core that does nothing by itself, that is ordinary code in one task.

The build was the doubt, so it was tried first. raft-rs 0.7 uses protobuf-build 0.14, which ships a `protoc`
for Linux on x86-64 and ARM64, Intel Macs and Windows. On a machine with neither `protoc` nor `cmake` it built in
8 s. It ships none for Apple silicon, where `PROTOC` must name a version 3 compiler; that is untested.

## What it cost

The library is small, and assumes the way that TiKV drives it. Each of these is a few lines in `voter/`.

Found by reading its source:

- It refuses a snapshot whose members do not include the receiver. Ours is taken where the log is trimmed to, so
  it is older than any new voter. The sender adds the receiver as a learner.
- A heartbeat tells a follower to commit what it has acknowledged, and the follower panics if it lacks that. A
  leader ignores a rejection of what was once acknowledged. Both are right only while disks keep their word.

Found by the seeded fault test, as panics, in its first 2,200 seeds:

- **An election during a slow snapshot** (seed 447). We sync in the background and go on ticking. Before it
  stands, Raft reads its unapplied entries, which the snapshot had replaced. A voter now does not stand until its
  base is durable.
- **A leader that applies its own removal** (seeds 153 and 210). A leader hands over before it is removed, so I
  thought that this could not happen. But a follower can be elected with its removal in its log. raft-rs lets it
  go on leading, and drops its proposals, which the sequencer had already counted.
- **The same again** (seed 1410), because my first fix only stopped it from proposing. Raft then looked up its own
  progress after a sync, and found none. It now steps down at once.

The seed numbers are those of the code at the time. Any change to the timing gives a seed another meaning.

## Timeouts

A tick is 50 ms, and a heartbeat goes every 100 ms. The voters do not draw their timeouts: they stand in the
order of their ids, after 600, 700, 800 ms and so on. With random timeouts in that range, one split vote would
use up the two seconds that the loss of a zone may take. A frozen process counts its pause as one tick, and so
does not depose a healthy leader when it wakes.

`scripts/failover-time`, on 12 nodes and an otherwise idle virtual machine of 8 cores: when the leader's zone was
killed or frozen, reads and writes stopped for 0.57 to 0.72 s (six rounds, no errors). Three cases were worse.

- **All disks slow.** With 600 nodes on one overloaded machine, the voters often agreed on a term and had no
  leader. I had made a leader hand over when its sync took a second. But on a shared disk its successor is as slow,
  and a *new* leader serves no snapshot until it has synced an entry. In a simulation of that, 160 writes cost 22
  terms. The successor must now have been prompt for ten seconds, and they cost none.
- **A vote that takes longer to sync than an election lasts** meant no leader at all, for the 60 s that the test
  waits. The timeout now doubles with each leaderless term, and does not run during the voter's own sync.
- **A leader that is heard but hears nothing**, which the independent checker timed at 2.5 s. It takes up to a second
  to notice, and only then do its followers begin to wait. It now tells one of them to stand as it steps down.
