# The syncs that a write, a read and an election wait for

**Problem.** Each sync of the commit log was added for a fault that had lost data, and nobody had counted them. With syncs of 30 ms a write took 320 ms, a short query beside it 32, and the loss of the leader stopped reads for a second.

**The one note for entries and their commit was [wrong, and is undone](bugs/fed-before-it-was-noted.md).** So a write takes two syncs more than the tables below say, and so does an election.

## The count

| in sequence | 7c73128f | now | the floor |
| --- | --- | --- | --- |
| a write that is alone: syncs | 6 | **3** | 2: the entry, and that it is committed |
| a write among others, on average | 8.5 | **4.5** | 3 |
| its round trips between nodes | 5: the key, the terms, the leader, and Raft's two. A token and a relay add one each. | the same | 4, with the key beside the terms |
| a query beside writes: syncs | 1 to 2 | **0** on a node that keeps being asked | 0 |
| an election: syncs | 15, and more while jobs queue | **5** | 3: a ballot, an entry and its commit |

| what stays | the fault that needs it |
| --- | --- |
| the segment | Any power cut. |
| the note | Without it a damaged last frame [looks like a torn one](bugs/a10-last-entry-after-a-power-cut.md), and a recovery [brings back refused writes](bugs/l1-refused-write-returns.md). |
| the note's copy, after the note | A note that a crash has torn [looks like one that damage has cut](bugs/J25-torn-note-brings-back-a-refused-write.md). Written together, one crash could tear both. |
| a ballot's file and its folder | Two votes in one term. In the note it would take two syncs as well. |
| `shown-commits`, beside the note | [Voters on old disks](bugs/J7-members-forget-what-they-showed.md) would take back what a client has seen. |

## One note for entries and their commit

A voter noted its entries, answered the leader, and then noted their commit. It now answers once the segment is synced, and one record says both.

**Why it is safe.**

1. No client learns of a commit, by an answer or a snapshot, until a majority has noted it as committed. That record names the entry as synced too. So whatever was acknowledged or shown has the same witnesses on the same disks as before.
2. The files pass through no new state. The next job writes the note before it changes a segment, so the log is still at most one job ahead of its note, and no crash tears both. The scan and the recovery are unchanged, and so is the format.
3. What is new is that a voter may have answered for an entry that it has not noted. If the power then fails *and* that frame is damaged, the voter does not know that it had it. That is a disk which is one batch old,
   and no voter trusts its disk after a start: its survey finds the entry on any other holder. If every holder is hit so, no client has seen the entry. A member that has applied it then keeps the log from going on, as it would beside old disks.
4. A voter that has met damage, or takes a Raft snapshot, notes at once as before. Entries that no commit follows are noted after 150 ms.

**That alone gains nothing under load.** The next round's entries reach a follower first, so it writes the note without the commit, and again with it. So the leader holds a round until a majority has noted the last, for four syncs' time at most.
Between distant voters that bound is far below a round trip, and rounds overlap as before. Releasing a round when the last is *committed* would take 6.5 syncs by arithmetic, and was not built.

The note now begins again after 2,048 records and not 4,096, so as often as before. `each_small_file_is_mended_although_the_log_never_falls_idle` found that.

## An election

- **A candidate asks for votes while it syncs its ballot,** if its whole log is synced. The request promises nothing but the end of that log. Answers are held back until the ballot is durable, so it never leads on a vote that it could forget.
  If it crashes before that and stands in the same term again, a late vote is for an end that it once held on disk. Such a log had every entry that can be committed before that term, and Raft removes none of those.
- **The entry that draws a leader's commit numbers goes with Raft's empty one.** It follows from the log alone, so it need not wait until that is applied. With a change of voters in the log it waits as before.
  At first this gained nothing: Raft sends a follower that it has not heard from only one message, which was made before the entry. A trace of every sync showed that.
- **Taking a few queries for no backlog was undone.** After an outage, every query waits half as long again, to spread the backlog. On an idle node that was 0.45 s of 1.7. [Applying it only to more queries than cores](variants/few-queries-are-no-backlog.patch)
  failed `queries_that_waited_out_an_outage_for_a_token_or_a_stream_give_way_to_new_ones`, which has two. **The figures for a killed leader below were measured with that patch.** Without it, the queries that waited take about a third longer.
- **A snapshot's round waits 0.9 s longer once a voter has come back.** A connection that is given up just before a cut heals is dialled again only a second later, which by reading left a round of 4 s no time for the election.
  `the_backlog_of_an_outage_is_soon_answered_…` failed with one of ten seeds at e7d4d146, and with three of seven later. Now one of those seven fails, at a later line: a query that came after the outage got an error, which is not explained.

**Both were mended later.** A query that has waited for less than an outage starts as soon as one of the backlog's turns is free, and otherwise waits as before. So the rule needs no count of queries, and the test with two, which waits 2 s, holds.
With seven syncs and that rule, a killed leader stopped reads for 0.46, 0.52, 0.39 and 0.43 s with syncs of 30 ms, and four times for 0.93 to 0.94 s with 100 ms. That is `scripts/failover-time` on six nodes and six cores.

The unexplained error was a 429 for a backlog. The test takes the outage to be over when node 1 reaches the log, but another node's dial was not repeated for up to a second, so its queries still waited.
Clusters of up to 48 nodes now repeat a control connection's dial four times a second. Both seeds of eight that failed then pass.

## A query

An answer waited for a sync of the newest commit that its node had *heard of*. It needs only the snapshot that it shows, which is older: a node hears of a commit two syncs before a majority has noted it.
So `/sparql` and `/store` wait for the node's last confirmed snapshot and its own appends, and a node that is being asked writes each commit as it hears of it. All other paths wait as before.

| option | |
| --- | --- |
| Note a number ahead of the log. | After any power cut the node would claim commits that never were, and the voters would wait. |
| Always write each commit. | 16,000 syncs a second on 399 idle nodes. |
| **Write ahead for 200 syncs' time after a request.** | That is 6 s where a sync takes 30 ms, and 60 ms where it takes 0.3. The first query after that starts the sync as it arrives. |

## Gathering

[Gathering](group-commit.md#how-long-to-gather) saved the main job's writes a tenth of their CPU, and set their p99. A round of 48 KiB now ends it until the next trial, 3 s later, so only streams of small writes are gathered.
At first every such round put the trial off, so one large write stopped the gathering of a stream that began after it. Two tests of `overload` found that.

## Measured

Six nodes on a RAM disk, with every sync delayed by a preloaded library, on a machine at a load of 70 to 180. The later builds have other changes too. The first four rows are one run of 5 s each, side by side, timed by a Python client.

| | 7c73128f | now | target |
| --- | --- | --- | --- |
| syncs of 30 ms, one writer: a write's median, ms | 159 | **98** | |
| twelve writers | 329 | **150** | |
| a short query beside one writer: median; p90 | 4.3; 35 | **4.0; 6.9** | no sync |
| beside twelve | 34; 38 | **4.5; 8.5** | no sync |
| the leader is killed, with syncs of 30 ms: reads stop, s | 1.0, from an earlier study | **0.38, 0.38, 0.45** | 0.5 |
| with syncs of 100 ms | 3.2, likewise | **1.05, 0.94, 1.19** | 1: **just missed** |
| `scripts/bulk-times HEXAD writes 1M` on four shared cores, twice in turn: median, ms | 17.7, 15.7 | 8.7, 12.8 | |
| its p99 | 42, 39 | 27, 35 | 20: **missed** |
| its CPU, µs a triple | 17.5, 16.7 | **28.1, 22.3** | |

Five syncs and the lease make 0.8 s at 100 ms, and the rest was not traced. Before the second entry went with the first, and while idle nodes still spread a backlog, those two rows were 0.9 and 1.8 s.
**The shorter wait costs a third to two thirds more CPU for each triple,** where the earlier study of gathering promised a tenth. There are more rounds, and nodes that are asked note each. The two were not measured apart.

## What remains

- **Raft's second round trip** could be half of one if the followers told each other what they have synced. That is 30 messages a round in place of 10.

**Tests.** The two of the log went with [the note that they tested](bugs/fed-before-it-was-noted.md).
replicas: `a_member_that_keeps_being_asked_has_noted_a_snapshot_before_it_shows_it` and `a_member_remembers_a_snapshot_that_it_has_shown_just_before_a_crash`. The simulated disk takes its time for each job and not for each sync, so no test pins the count of an election.
