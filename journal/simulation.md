# The seeded simulation, and what it found

**Problem.** The faults that lose data need three or four things to happen within a second of each other. A test
of real processes tries a few such coincidences a minute and cannot repeat the one that failed.

## Decisions

**Our own seams, not turmoil or madsim.** We needed a disk that knows what was synced, folders whose names can be
lost, and a process that can be frozen. Neither library was tried. Tokio's paused clock already does the hard
part; the rest is about 1,000 lines. The price is `--cfg tokio_unstable`, without which `select!` cannot be seeded.

**Cut at bytes and files, not at messages.** Delivering typed messages would be faster, but then the pings, the
reconnections and the checksums would never run. A seed (20 simulated seconds of faults, about 500 requests)
costs 0.3 to 0.6 s of one core in the test profile, which is cheap enough.

**The disk is crueller than ext4.** A failed sync leaves its bytes readable but never writes them, even when a
later sync succeeds. A process can be stopped between any two writes of one synchronous function. The first of
these found a bug that no kill of a real process would have.

**Replay in commit order, not a search for a linearization.** Every answer names its commit, and a write in
doubt is sent again under its key until it tells its own. So the checker runs the updates in that order on
spareval and compares every answer exactly. It is linear, and covers `DELETE/INSERT WHERE` with no model of its
own.

**Each seed draws 2 to 10 of the 21 kinds of fault** (swarm testing), so that some runs are nothing but disks
and votes.

## Bugs

Seeds are those of the code at the time; any change in timing reshuffles them. The log's own tests pin its fixes.

| how often | symptom | why it was there |
| --- | --- | --- |
| 1 in 1,000 | **Acknowledged writes lost, silently, with one disk lost.** | Voter 2 lagged. Voters 1 and 3 committed ten writes and then 1's own removal; 1 deleted its log; 3 was wiped. Each step kept Raft's rules, but Raft never deletes a log: a majority of the old voters is not two *surviving* copies. And voter 2, which had heard of the newer layout, did not take that as proof of commits that it lacked. |
| 8 in 10,000 | The same thinning of copies again; this time the cluster noticed, and stopped. | The first fix made the leader ignore a leaving voter's acknowledgements. But the leaving voter can be *elected* with its own removal in its log, and a leader always counts itself. |
| 1 in 1,000 | Acknowledged writes on one disk, not two. | A sync failed, and the process was killed before its retry. The next process read the tail from the page cache, synced it "successfully", and vouched for it. The retry handled a failed sync; start-up did not know that there had been one. It now rewrites the last segment. |
| 1 in 300 | No leader, for ever, with every node up. | Voters that had promised a restarted peer not to vote in the next term dropped pre-votes for it in silence, and were abstaining themselves, so nobody moved on to the term after. Two safety rules, each live by itself. |
| 1 in 800 | Panic inside raft-rs. | A follower stood for election while the snapshot that it had taken was stuck behind failing syncs. |
| 1 in 800 | Failed assertion in the leader. | A new leader applied its own removal, and then proposed the next change of voters. |
| 4 in 1,500 | A new cluster that demanded `hexad recover`. | Its founder was wiped in the first second. A new rule, "a commit that somebody has seen and no voter has is lost", also counted the founding commit, which anybody can make again. |
| 3 in 24 | 422 for a query, because one replica's disk failed. | Failing to spill was classed as the query's fault. It is the node's, and another replica is now tried. |

Two early failures were the simulator's own: a crash point, armed on a node that was down, stayed armed after
the faults were over. `World::kill` now always disarms it; the log's author checked that this excuses nothing.

My guess had been wrong answers from shard moves and query retries. There were none of those: nearly everything
was in the additions to Raft for disks that forget, and in changing voters.

## Runs

The first 10,000 seeds passed at 8f5caa1, with the second bug above still there. No fault held a voter back for
long without cutting it off. Slow disks, slow copies and a drain aimed beside a lagging voter brought it out at
once; with only the fix added, those eight seeds pass. So a clean run says as much about the faults as the code,
and the next bug is more likely to come from a new kind of fault than from more seeds.

At a0bce0c, `HEXAD_SEEDS=0..20000 cargo test -p hexad-tests --test simulation promises -- --nocapture` passes,
with 4.7 million answers checked and 4.0 million updates acknowledged. It ran in four parts of 5,000 seeds, each
189 to 222 s on an 8-core VM.

With the later scenarios, 10,000 new seeds were divided among the six tests, as
`HEXAD_SEEDS=FROM..TO cargo test --workspace --test simulation TEST -- --nocapture`:

| test | seeds | at | failed |
| --- | --- | --- | --- |
| `an_operator_loses_only` | 100000..102500 | 91430c6 | 100697, 101477 |
| `an_operators_changes` | 102500..104500 | b26b836 | 103348, 103384 |
| `hold_under_faults` | 104500..107000 | b26b836 | none |
| `files_cannot_be_read` | 107000..108000 | b26b836 | none |
| `recovery_from_one_zone` | 108000..109000 | b26b836 and 91430c6 | none |
| `starts_cold` | 109000..110000 | b26b836 | 109369, 109472 |

Seed 103348 was [a bug](simulated-operator.md), and so was 100017 in an earlier run at b26b836. In the other three of the operator's, it
replaced the only copy in a cluster of one zone. All five pass with the changes up to 1f3321d, and so did the 3,000 of the operator's
4,500 seeds that were run again. The whole has not been repeated since.

In both of the cold starts, a voter was cut off for longer than
`dead_after` (3 s). The leader's last question to it was sent before the cut healed and timed out after, so its vote went 0.5 and 0.9 s after it was back,
and after the test had counted six. The power failed before the vote was returned, so five restarted without one and waited, as five must.
7555d98 counted again at the power cut, and let five voters be resumed by hand. A review found that less strict, so the test is as it was.
The system is what changed: [a voter is now ready only while it holds a lease](voter-leases.md).

`recovery_from_one_zone` requires every recovery from sound folders to succeed, and up to one seed in 250 has failed: 400 and 462 at ab1123d, and 92 at 7c11d2e.
In seed 92 a deposed leader is cut off while its zone's other node goes on. Two shards can be read at commits 43 to 60, and the only log ends at 61, in an entry
that was never committed. The third shard has merged its history, and can be read at 65 to 99. So those disks hold no state of whole writes, and refusing is right.
That zone alone cannot be recovered, even with `--roll-back`. To prevent it, a node would have to keep old versions for as long as any other node of its zone is away.

**That was a defect,** since it was the store's own merging that left those disks so. 0353c19 excused it in the test, and the excuse was taken out again after a review.
It has since been [mended](lagging-zones.md). The test reads the stores and logs itself (`remains.rs`), and requires every commit that they can be brought to. It excuses a refusal
only if that names a shard whose store is damaged, no commit is common to all shards, and one is common to the others. It cannot tell whether the damaged store would have reached that commit.

Seed 41 then flipped a bit of the cluster's name in `identity.json`, and the recovered node refused to start. `hexad recover` compares that name with the cluster's file first,
and the simulation had left that step out. But nothing at all checked the node's id and zone before a recovery, so the file's checksum now covers them.

Two of the operator's seeds failed at 7c11d2e. Both passed at a5cd8e0, but only because the timing had changed, so each cause now has a test of its own in
`crates/node/tests/replicas/membership.rs`, and so has that of seed 582.

- **Seed 176 of `an_operators_changes`: a shard stays unavailable.** In a cluster of one zone, shard 1365-2730 splits on a folder that stands in for
  node 5's unmounted disk. Another disk is still away, so the cluster is not whole, and the operator puts node 5's disk back without asking whether
  it replaces an only replica. That disk has the parent shard, which follows the log past the split. But a half is derived only while the placement
  says that its parent is splitting. Afterwards it can only be copied from a peer, and no peer has 2047-2730. Queries that need it fail explicitly.
  Sparing the folder would hide a case in which the data is still there. It is now derived from the retired parent on the same disk, at the commit that
  the parent has reached, and follows the log from there. [A few cases](../docs/promises.md#where-time-is-the-price) still leave it out of service.
- **Seed 199 of `an_operator_loses_only`: acknowledged writes are lost.** A cluster of one node is recovered, and then grows to four zones. That node
  starts alone on a copy from before the growth, is the only voter by its own log, and uses commit numbers again. A recovered folder never waits for
  other zones, because they may be gone for good; [the promises](../docs/promises.md#the-faults) state this limit. Here, though, the other zones were added
  after the recovery. A recovered folder now records which machines its file listed when it first started, and waits for any others.

The operator used to restart any node that was still starting and whose file had an old address. Since f1cba5e it restarts only those that have never
joined. With that change on a5cd8e0, both of its tests pass seeds 0..600, except for one that the restart had hidden:

- **Seed 582 of `an_operator_loses_only`: the cluster never starts.** The only node of a cluster restarts while new zones are listed but have not joined.
  It waits to hear that their nodes are empty, since its own folder might be an old copy. One of them then changes its address, so the founder keeps asking at
  the old one, and the empty nodes wait for the founder. Nothing is lost, and a restart with the new file ends the wait. The founder now tries the address from which an empty
  node calls. We had feared that a stranger could then answer for a member that is down. But it needs the cluster's name, and would be let in as that member anyway.

With [incarnations](incarnations.md), 5,600 new seeds were run over the six tests, in batches of 50 from 210000, 220000 and so on to 260000, and after the last fix from
310000 to 360000. Two failed. Cold start 340559 waited without one voter, as 202156 did. In seed 331014 of `recovery_from_one_zone`, a bit of `identity.json` flipped under a running node. Nothing scrubbed that file, so the recovery was refused. A running node now compares it with its copy, and writes both again if they differ.
An earlier run of the cold starts from 202000 found 202156, and 202786, in which the same race left two voters of three.
All these seeds pass now, but so they would after any change of timing. The evidence is that each cause has a test of its own, in `crates/node/tests/replicas/membership.rs`.

### Seeds 500000 to 510000

These were run at e5fb20b, and 26 that failed were traced. All 26 pass with the changes below on top of that commit. But the changes shift the timing, so the evidence is
in the tests of each cause. Those of the first four rows were seen to fail without their fixes.

| seeds | cause | fix |
| --- | --- | --- |
| 502233, 504474, 508023 | A layout that differed only in replicas or loads was saved up to 250 ms late, and a store synced in between. A zone without a log then had no layout for its newest commit. In 502233 it went back 34 commits, to a shard from before a split. In the other two, that hid the real reason for a refusal. | A store has the layout synced before its own manifest. Saving it before each commit is applied would have been simpler, but would stop reads on a full disk. |
| 500305, 501746, 504046, 504157, 505572, 507613, 508123, 508131, 508472 | All end alike, and those that we traced began so: a founding voter was down from the cluster's first second, before any entry reached it, and later another zone lost a disk. Both counted as emptied, so the log waited for `hexad recover`. | The coordinator announces the cluster's id before it founds it. A folder that heard this is the original, and never counts as emptied. We rejected "it knew of no commit when it joined", which is also true of a stand-in that joins through a member that lags. |
| 500448 | The same, with a new node that got a vote while its disk could not note that it had joined. | It can have a vote only after that note. |
| 503167 | A lone voter led in a term that it never synced, and restarted into a lower one. Nodes that had heard of the higher term put it on every write, which the leader ignored for ever. | A leader that a majority confirms replaces the one that was known before. |
| 506516 | In a cluster of one zone, a load committed with its files only on a replica that was being built. That was called off, and the acknowledged load was gone. | The serving replicas must hold the files by themselves, in two zones if they span two. |

With the new timing, `full_or_failing_disks_refuse_writes_serve_reads_and_recover` failed too. Two nodes had met their full disks in the log but not yet in their replicas, and the leader had
not heard of it, so a write was left in doubt. A replica now refuses writes as soon as its node's log cannot be written.

In three cases the judge was thought wrong, and was replaced. [A review](hunts.md#reviews-of-changed-tests) then found a bug behind 502603, and took back the third change.

- **502603, 506298, 508730.** The surviving zone was being retired and had given a shard away. The judge took the least commit of the shards that were left, and so demanded writes that the zone
  did not hold. The command had warned of the loss. A shard that has left now counts up to where it left.
- **509777.** The graph was a whole release. The survivor, a deposed leader, held that load's commit as entry 476, and the client had been told 493 by the next leader. No survivor can know that.
  The judge now reads the logs, and *requires* the release that such entries commit. So a recovery from a deposed leader could bring in a load that was later aborted. That was [L1](bugs/l1-refused-write-returns.md), and the judge no longer allows it.
- **502535, 503069, 507494, 507819, 509673.** A shard's only real store was damaged, and beside it lay one that had never synced a commit. The judge demanded a recovery to commit 0, which would drop every write.
  The change accepted the refusal there. What remains of it is that every refusal must pass a new check: with the damage undone, the same folders must give a plan that keeps every synced write.

**501417 and 508996.** In a cluster of one zone, a shard moves to a node that runs on a stand-in folder, and splits there. The operator then puts that node's own disk back, which takes away the only replica.
In both seeds the first node still held the shard from before the split, but a half was derived only from a parent on the same disk. An only replica that no peer can lend now asks every member for a parent, copies it,
cuts its half out, and follows the log from there. With that change on e5fb20b, both seeds reach the same point and pass by this path. The operator has still removed an only copy. If the parent has been deleted by then,
or the log has been trimmed past it, the shard stays out of service, and queries that need it fail explicitly.

**Another way to mend the founders' case** was tried: every founding voter writes the founding commit for itself, and none votes until all have it. The nine seeds passed with it too, though with another timing.
It needs no message and no field in the identity, but one voter's full disk holds the founding up. It would also close a gap that the announcement leaves, and that was [mended later](bugs/J60-founder-restarts-before-it-joins.md): a founder that restarts between
the announcement and joining is not marked as the original. If it then goes down again before its first entry, and another zone loses a disk, the log waits for `hexad recover`. No seed has shown that.

### Four recoveries that fail at 2d7a9b3

None of these is mended, and the seeds still fail there.

**601580 of `a_recovery_from_one_zone`, 602551 and 606734 of `a_zone_with_several_copies`: the zone's only replica of a shard is damaged when the other zones are lost.**
The storm flips a bit in one of its runs as one of its last faults. The node finds that within two seconds, but no copy from a peer arrives in time. In 601580 and 606734 the node is cut off
as the deposed leader. In 602551 it needs 15 kB at 2 kB/s, and has five seconds. The log has been trimmed, so `hexad recover` refuses, names the file, and changes nothing. No write of that zone can then be
recovered, not even those of its sound shards.

| seed | the damaged run | does the zone still hold its contents? |
| --- | --- | --- |
| 601580 | OPS index, commit 35 | Yes. The OSP and POS indexes have the same quads, and the log has that commit too. |
| 606734 | OSP index, commits 3 to 36 | Yes. The OPS and POS indexes have the same quads. |
| 602551 | a dictionary run, by elimination: all six indexes are in other runs | No, as far as we can tell. A shard has one dictionary, and the log has been trimmed past that run. |

So in the first two, **a surviving disk holds every acknowledged write that the zone had synced, and the command cannot recover them.** It takes a store with one bad page for wholly lost. The mend is to rebuild a damaged index
from another of the same side. That needs a sort on disk, and a report that tells a repairable store from a lost one. It has not been built.

The test is also wrong here. It repeats the plan "without the damage", but its image of the disks is taken after the storm, so it undoes only the bit that it flips itself. No recovery could
meet that demand in 602551. Undoing the storm's flips too would correct the check, but it would then accept the two needless refusals above, as it already does when its own flip hits an index.

**602067 of `a_recovery_from_one_zone`: the simulated disk forgets that it flipped a bit.** An old disk is restored from an image that was taken after a flip. The image keeps the bad byte but not the mark
`is_corrupted`, so the test takes the bad checksum for the system's doing. The node had copied the shard afresh, and the damaged folder was only set aside. With the mark copied in `deep_copy`, the same
run recovers to commit 66, the newest that the zone had seen, and passes every check. Nothing is lost. That change alters what the test accepts, so it waits for a review.

## Can it fail?

`tests/tests/simulation/plant-bugs.sh` edits a copy of the source, so the real code has no switch. Of 200 seeds, at 79ecaef:

| planted bug | seeds that catch it | how |
| --- | --- | --- |
| acknowledge before the sync | 35 | a commit number given twice, or a cluster that never recovers |
| no attempt check | 6 | missing and surplus rows |
| vote on restart | 18 | ids without terms, once commits have been issued twice |
| read before catching up | 172 | stale rows |

Each bug now names the test that must catch it. Of 100 seeds, with the operator as of 32c1225:

| planted bug | seeds that catch it |
| --- | --- |
| the four above, in that order | 13, 2, 4 and 78 |
| a lone founder founds the cluster again on an empty folder | 8, with the operator of b26b836 |
| a failed read cuts the log | 17 |
| an unknown format cuts the log | 12 |
| a recovery replays a deposed leader's entries | 2 |
| a recovery accepts a stale report | 21 |
| voters with empty folders are trusted | 2, in two tests of 100 |

## The wire decoder

`cargo +nightly fuzz run wire -- -max_total_time=600` in `crates/node` reads bytes as a connection, and as the
request and the reply of every message that a node handles: 3,613,484 inputs with the address sanitizer, and no
panic. It does not run the handlers. A peer that gets past the handshake is trusted to mean what it says.

## Not covered

Data races (there is one thread), clocks that differ, HTTP, and bulk loads. Failed reads, unknown formats and `hexad recover`
[came later](unreadable-files.md), in runs of their own, and so did [an operator](simulated-operator.md).

**Seed 607377 of the replaced graphs, at 2d7a9b3:** a node stopped because its fresh copy of a replica seemed to hold another history. A relay whose buffer was empty had noted a Raft term for the
*next* commit, before it existed, and that commit was the first of a new leader. So replicas recorded the wrong term for it. No write was lost. The relay now keeps terms only for commits that it has seen.

## Ten thousand seeds again

`HEXAD_SEEDS=600000..610000`, in each of the twelve tests, at 2d7a9b3: **13 of the 120,000 runs failed.** At e5fb20b it had been 29 of 80,000.

| seeds | what happened |
| --- | --- |
| 607377, 600050, 603838 | A node stopped over a wrong Raft term. The first is the relay's bug above, and the other two show the same error. They were not run again with the fix. |
| 601580, 602551, 606734, 602067 | Recoveries of a zone with a damaged replica. Their causes are on this page, and they are not mended. |
| 607606, 608531, 608907 | The cluster did not get the further copies that were asked for. Not traced. |
| 607822 | After an old zone was started first, no peer could lend one shard. Not traced. |
| 608558 | Copies of a loaded shard took 28 s each, and had not all ended in time. Not traced. |
| 609343 | The voters refuse to go on, because the log's first entries are damaged on all that had them. Not traced. |

Judges were made stricter again after that run, so more seeds may fail now.

## Seeds from 800000

**None of these 6,700 runs failed.** Each ran as `HEXAD_SEEDS=FROM..TO cargo test --workspace --test simulation TEST`.

| tests | at a8c96f9 | at 66ebc1f | at 3b667ab |
| --- | --- | --- | --- |
| `a_recovery_from_one_zone`, `a_recovery_in_the_middle`, `an_operator_loses_only` | 800000..800300 | 810000..810100 | 820000..820400 |
| `a_zone_with_several_copies`, `an_operators_changes`, `retiring_down` | 800000..800300 | 810000..810100 | 820000..820300 |
| `two_zones`, `starts_cold` | 800000..800200 | 810000..810100 | 820000..820300 |
| `unmounted_disks`, which [is new](bugs/j6-checks-that-nobody-runs.md), on top of that commit | | 800000..801000 | |

CI's own seeds passed at a8c96f9 and at 3b667ab. So few runs cannot rule out the earlier rate of one failure in 5,000 to 10,000.
