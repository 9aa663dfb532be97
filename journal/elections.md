# Quicker elections, and a leader that is slow (N9)

**The problem.** Every read and write needs the leader. Its loss stopped writes for 0.6 s and reads for 0.7, nearly all of it a timer. And a leader that ran for 2 ms in every 40 kept the lead, since its heartbeats were still in time.

## Elections

The tick stays at 50 ms, since the limits for stalled disks count it too.

| | before | now |
| --- | --- | --- |
| a heartbeat every | 2 ticks | 1 |
| a follower backs a silent leader for (the lease) | 10 | 4, and up to 10 if the leader's messages have lately come unevenly |
| the first voter stands after | 12 | the lease and 1 |
| each further one | 2 later | the same |
| the leader's zone stands | by number | last |
| later turns, and the time in which a leader must hear a majority | 12 and more; 10 | the same |

raft-rs has one figure for the lease, the earliest turn, the leader's check of its quorum and the time allowed for a hand-over. Lowering it would have made a leader step down on a link with a round trip of 200 ms, and left later turns too
short for a vote to be synced. So Raft keeps its figure, and `voter/election.rs` ends the lease and takes the first turn itself.

**Needless elections.** A pre-vote already keeps one follower from deposing a leader that the others hear. What is left is a leader that stalls, as on busy cores. Long stalls come with shorter ones, so the lease is twice the longest gap of the last
ten seconds, less a tick (`voter/lease.rs`). With two less, a gap of three ticks lengthened nothing, and in seed 111 of the test a leader was deposed although its stalls grew by only 10 ms at a time. A gap of over ten ticks, or one that ended in an election, does not count, or one outage would slow the next. A stall of 250 ms without any warning now costs an election, where it took 600.

**The clients' side** needed nothing for snapshots or records, which already wait at every voter for the one that is elected. But a replica without a vote may be fed by the leader, and gave it 150 ms more once a later commit was known.
So reads stopped for that much longer than writes. A feed whose source led the log now asks the next source as soon as it hears of a successor.

| the longest stop at any node, in 12 simulated runs of 3 to 12 nodes | median | worst |
| --- | --- | --- |
| with the new timers | 280 ms | 432 ms |
| and the feed's change | 281 ms | 290 ms |

Where every message takes up to 60 ms, and one in fifty 200, an election's median went from [1.04 s](bugs/early-pre-vote.md) to 0.72, and the longest write's from 1.52 to 1.21.

## A slow leader

Each voter measures how late its timers fire, as a mean over a second and a half (`voter/lateness.rs`). A leader at 6 ms or more asks the others, and hands over to one that is at most a quarter as late. So nothing is sent while all is well,
and nothing happens when all are as busy. The question is a new message, so this needs format 14.

| option, not built | why not |
| --- | --- |
| The lateness of the voter's own tick. | A late tick moves the later ones, so it falls into step with a process that is stopped every 25 or 50 ms, and then looks punctual. |
| A slow follower reports its disk as slow, which needs no new message. | That also decides whether a voter may be removed, which would then be refused on busy machines. |
| Followers time the leader's answers, and stand. | They cannot tell a slow leader from their own slow link, and a hand-over costs no lease. |

## A lead that wandered

On [399 machines of two cores](runs/forty-billion.md) that rule moved the lead 55 times in 40 minutes. It had two faults. Four stalls of 50 ms lift the mean over 6 ms, and it compared a voter that leads with voters that do not.

- Lateness is now the **median** of the last 31 timers. A process that is slowed is late for most of them, and one that meets a burst of work for a few.
- After each change of leader, every voter asks the old one how late it is, and again 2 s later. The drop is what leading cost it. **The next leader must be twice as late as that** before it gives way, so it cannot within its first 2 s.
  The figure halves every ten minutes. A process that is truly slow stays late, so replacing it raises nothing. This needs no new message.
- A slowdown that ends just as the lead moves looks like the cost of leading. So a leader that has led punctually for 10 s, and is then late for 10 s without a break, gives way regardless.

| whoever leads is stopped for (simulated) | changes of leader, before | now |
| --- | --- | --- |
| 100 ms in every 300, for a minute: the median's gain | 33 | 0 |
| 19 ms in every 20, for two minutes: the second rule's | 70 | 2 at most |

A least time in office was not built. It only slows the wandering, and for that time it keeps a leader that is truly slow.

## On real processes

`scripts/failover-time`, with 12 nodes on an idle machine of 32 cores, three runs each. No request failed. The runs had exactly as many elections as faults.

| the leader, or its zone, is | before (6ac68a3): reads; writes | now |
| --- | --- | --- |
| killed: the longest stop | 0.68 to 0.75 s; 0.56 to 0.61 | 0.21 to 0.25; 0.21 to 0.24 |
| frozen: the longest stop | 0.67 to 0.76 s; 0.56 to 0.61 | 0.22 to 0.26; 0.22 to 0.26 |
| run for 2 ms in every 40: the median, 4 s later | 41 ms; 82 | 2 to 3; 4 to 5 |

## What remains

- A leader that is heard but hears nothing still takes up to a second to step down, since that check must allow for slow links.
- A leader whose link is slow, and not its process, keeps the lead.
- A replica stays with a slow voter as its source while that is under 150 ms late.

**Tests.** simulated: the last six of `elections.rs`; replicas: `the_loss_of_the_leader_stops_reads_and_writes_for_0_4_s_at_most`; the checker's `throttle`.

## A leader that is heard but cannot be called

Its heartbeats keep the followers from standing, and Raft's check of the quorum takes 0.5 to 1 s. [It now keeps a lease of its own](../crates/log/src/voter/deafness.rs) on the voters of other zones, and tells one to stand when that runs out.

| 18 simulated nodes with late messages; a usual join takes 0.2 s | the slowest join before | after |
| --- | --- | --- |
| the leader hears nothing, or takes no calls | 1.63, 1.57 s | 0.61, 0.73 s |
| the same for its zone | 1.60, 1.64 s | 0.89, 1.13 s |
| twelve other one-way cuts | 0.62 to 0.97 s | 0.60 to 0.97 s |

That is one seed each. On a calm network the longest stop of twelve seeds is 0.30 s.
A short patience with *any* missing majority was not built: while a zone is down, one follower's hiccup would depose the leader. The cost is an election when all voters of the other zones stall together for 0.25 s.
