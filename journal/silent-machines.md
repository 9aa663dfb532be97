# The log when a machine falls silent, or all are busy

**Problem.** At 1,000 nodes a frozen machine [collapsed the cluster](exchange-at-scale.md). A client that repeats a request after
half a second turns any stall that long into three times the load, and at full CPU the log then lost its leader. How much of
the first stall was the log's own? Nobody had measured it.

## The stalls

`HEXAD_MACHINES=39 cargo test -p hexad-log --test simulated machines -- --nocapture` simulates 975 logs on 39 machines, with 100
writes a second, and 50 queries that each wait for every replica of a zone. The clock is the simulation's, and computing costs
nothing, so these are the protocol's own delays. Each is the longest wait of its run, in ms, before (f6f012b) and after (b3bfff4).

| what freezes | for a snapshot | then for the feeds | for a write |
| --- | --- | --- | --- |
| a machine without a voter | 4, 4 | 154, **2** | 78, 78 |
| a follower's machine | 17, 17 | 307, **58** | 78, 78 |
| the leader's machine | 768, **590** | 306, **56** | 1,117, **878** |

I had expected the feeds to be the larger part. They were a third of a second at most, and the election is the rest.

- **A relay shares its replicas' machine** (9a45d88). Groups were 18 shards and machines 25, so most relays had replicas elsewhere.
  Now [groups](../crates/model/src/groups.rs) end where machines do, and a frozen relay has nobody to hold up.
- **A relay leaves a silent voter after 50 ms**, and a replica its relay after 150. With one limit for both, every replica under
  a frozen voter turned to the voters at the same moment as its relay did, and half of them to the frozen one.
- **Nobody polls for the next leader** (9df0298). A node asked all voters again every 110 to 220 ms. Now each voter keeps the
  question, and the one that is elected answers it. The first turn to stand no longer goes to the leader that has gone.

What is left is the followers' lease of 500 ms. Halving it would keep most queries under that client's half second, but a leader
on a busy machine would be deposed more often. That was not tried.

Finding the new leader at once exposed a race. `every_voter_can_be_replaced_dead_or_alive` failed, because a change of voters reached
a leader that had not yet heard how its followers' disks were, and was refused. The polling had always hidden those 100 ms. A new
leader now has such a record sent again.

## When everything is late

On busy machines every source is late. A replica then raced a voter, which is one hop quicker and so won; it stayed there for three
seconds, and then gave its relay 30 ms to do better, which a busy relay cannot. By that reading, overload moves all 975 replicas onto
five voters, and keeps them there. I did not watch it happen. Now each late fetch doubles a feed's patience, up to eightfold, and a
source that was left is asked in the background and taken back as soon as it has caught up. No reader waits for a trial any more.

**The leader's share of the CPU.** Among 25 busy nodes with two threads each, a voter gets a twelfth of a core for each thread. A
thread for the log alone would not help, since what the leader needs is more than its share. So on a machine with a voter and at least
16 nodes, the others start with a niceness of 10 (9ce8d1b). That needs no privilege, where raising the voter's priority would.

To see it, 1,080 nodes on ten 4-core VMs, whose speed varies, got `hexad bench --rate 100 --failover 0.5 --timeout 5 --duration 20`,
which is far more than they can serve. The leader stayed. After `renice` had made all nodes equal, the same traffic deposed it, and the
next took office three terms later. That is one run each. On 250 nodes even the old build kept its leader at five times that rate.
A vote that moves to another node does not take the priority with it.

## An election among busy machines

With saturated cores, the independent check saw writes stop for 2.08 and 2.24 s after a zone was lost. The simulation had never shown that, because its
messages take a millisecond. `HEXAD_SEEDS=0..200 cargo test --workspace --test replicas failover -- --nocapture` makes each take up to 60 ms, and one in fifty up to 200,
and freezes the leader's zone of 15 nodes under writes of new terms. Each row adds to the one above. The middle rows were switches in one build, which was not committed.

| the longest write of a run, in s | median | 90% | worst of 200 |
| --- | --- | --- | --- |
| before (the log of 7ae4600) | 1.78 | 2.01 | 4.01 |
| a write that has heard of the new leader is sent at once | 1.68 | 1.93 | 3.84 |
| the new leader reads back the terms and quads of its last 2 MiB | 1.51 | 1.77 | 3.87 |
| of two voters that ask for pre-votes at once, one gives up | 1.51 | 1.67 | 1.85 |
| a voter that backs a candidate puts off its own turn (971f76f) | 1.50 | 1.66 | 1.99 |

- The first was a slip. A write noted which leader it had tried only *after* trying, so it never saw a change, and confirmed another snapshot and paused.
- Without the second, every write under way waited for the shards to hear of the new term, looked its terms up again, and was sent a third time.
- The tail was split votes. Turns are 100 ms apart, which is no longer more than a round trip, and with two of five voters gone a candidate needs all the rest.
- The last row shows no gain in these 200. But without it two of 1,000 seeds took over 2 s, and with it none does. My first version would not move a voter's timer back into its
  old leader's lease, which left the first in turn only 100 ms to give, and seed 303 took 2.39 s. Now the voter forgets that leader.
- Having a voter with a longer log stand at once changed nothing, and was left out.

These changes made an old test fail, in which every use of a disk may take 4 s. They had only moved its random numbers: 62 of 1,000 seeds took over a minute, with or
without the giving way. The task that syncs the log also checked for free room twice a second, and did that first, so on a slow disk it seldom got to a vote. With that check on a task of
its own (30034fa), the median election there fell from 25 s to 5, and the worst from 109 to 25.

The simulation has no late timers. A voter counts a tick that comes late as one tick, so on a saturated node its timeouts stretch. That also guards a busy leader, and I left it.

## A cut between two zones

A zone that could reach the third but not the leader's served nothing. Now a node that has had no snapshot for 400 ms asks a voter that
still hears the leader to [go between](../crates/log/src/client/detour.rs), for snapshots and for records (fd51d4c). Feeds always took any
source. My first version waited 700 ms, so as to be sure that it was not an election, and its test failed: a write, a snapshot on another
node and a feed each found the cut for themselves, in 2.2 s together. The voter now refuses if it has stopped hearing the leader,
which makes asking early harmless.

## A leader whose disk fills

A leader whose disk failed handed over at once, to any follower that had last said that it could write. The [independent check](independent-check.md) filled all disks, milliseconds
apart (seed 1007). The leader gave up its office to a follower that could no longer save a ballot, nobody could be elected, and reads stopped until there was room. The log's own test had filled
idle disks at one instant.

It now waits 0.6 s, by when the others have tried their disks, and goes only if those that work are a majority without it (312988d). Writes wait meanwhile, so one full disk costs them that much more.
Room that is kept back for an election would also cover a leader that dies while all are full. We did not build that.
