# A voter that stays away

*A start without a voter and `hexad cluster resume` have since been removed, since both lost writes. See [A2](bugs/a2-start-without-the-last-copy.md) and [A3](bugs/a3-interrupted-resume.md).*

**Problem.** All 99 machines of a cluster were restarted, and one voter's did not come back. The other 98 answered 503
until somebody acted. So did three voters of which one was gone and one was restarting. Both followed from the
[rule for restarts](restarts.md): a voter cannot tell whether its disk is an old copy, so the missing one may hold the
last copy of a write.

## The arithmetic

A write is on a quorum Q. It is hidden from a restart if every voter of Q is missing or has lost it. To start without
any one voter while any one zone's disks are old, Q needs **two voters outside every zone**. To keep writing without a
zone, the other two zones must hold a quorum, and so two voters each. The smallest such quorum that survives a zone
is therefore two and two.

| voters by zone | quorum | outside any zone | starts without one | survives | copies that a leader sends |
| --- | --- | --- | --- | --- | --- |
| 1, 1, 1 | 2 | 1 | no | a zone | 2 |
| 2, 2, 1 | 3 | 1 | no | a zone, or any two | 4 |
| 2, 2, 1 | any 4 | 2 | yes | one voter, and **not** a zone | 4 |
| **2, 2, 2** | **4** | **2** | **yes** | **a zone, or any two** | **5** |
| 3, 2, 2 | 4 | 1 | no | a zone, or any three | 6 |
| 3, 3, 3 | 5 | 2 | yes | a zone and one more | 8 |

Two in each zone needs no new commit rule. It is Raft's own majority, so the library stays as it is, and it fits the
default cluster of six nodes. Nine would survive more, but would double what the leader sends, which bounds the write rate.

The other options:

- **Replicas as witnesses,** asked only at a restart. A replica hears of a commit after it is acknowledged, and syncs it
  up to 30 s later. So a replica can prove that a write would be lost, but never that none would. They are used for just that.
- **Witnesses that sync each commit's number before it is acknowledged.** They must then be two outside every zone, and
  writes must wait for them. That is six voters again, of which three can only say that they cannot help.
- **Any four, or one chosen voter of each zone.** That triple also has two outside every zone, and meets every four. It would let
  six nodes lose one shard's three replicas and keep the log. It needs a fork of raft-rs, for one case.
- **A mark that a voter stopped cleanly.** Last week's image has the mark too.
- **Three nodes.** With one zone down a write is on two disks, and one may be old and the other away. No design helps.

**The price.** With three voters, six nodes could lose the three that did not vote. Now any three stop the log. That cannot
be avoided for a zone and one more machine: the three that are left are one zone and one voter, which is exactly a quorum that
could hide a write. `voters_max = 3` gives the old behaviour back, and the tests that fail all of a shard's replicas use it.
A dead voter with no heir now loses its vote after `dead_after`, so five are left, and those survive a zone again.

A write now waits for the third fastest of five followers, not the faster of two. On a local cluster of six nodes that shared three cores
and one disk, in the dev profile, three rounds of 400 single writes had medians of 3.3 to 4.0 ms with three voters, and 4.3 to 4.7 ms with six.
That setting charges for all six syncs in turn; separate machines were not measured. A start without one voter answered after 4.1 s, of which 3 are
the wait for a machine that is only slow.

**The limit.** No start without a voter can be safe against *every* other disk being old. The rule allows for a zone's
disks or any two, counts the disks that are plainly empty or damaged, and asks every member what it has seen. What is left
is in [the promises](../docs/promises.md#the-faults).

## Three things that the count alone gets wrong

**The missing voter may be the leader, and running.** It may hold acknowledgements that two restarted voters have forgotten,
and need one more. So the voters that answer first move to a later term, as in Paxos's prepare phase. The term is chosen once for each
start: a voter surveys again and again until it has caught up, and would otherwise depose every leader that the others elected. [Incarnations](incarnations.md) have since replaced this *seal*.

**A swap of voters passes through five,** where a write is on only three. So the count is used only if the newest log holds no
change of voters that it has not applied, and a leader proposes nothing while such a change is on its way.

**A long log is not a new one.** A deposed leader's may reach past every commit number that a replica has seen. Members therefore report the
latest term in which they saw a commit, as well as the number.

## `hexad cluster resume`

Telling the voters to stop waiting takes a few lines. The work is in the node that returns, perhaps with commits whose numbers
are in use again. Its voter would acknowledge entries without storing them, its replicas would answer for snapshots that they
never applied, and its layout would look newer than everybody's. It may not even have restarted.

| option | |
| --- | --- |
| compare terms wherever a commit number is used | Feeds, queries, layouts and copies each need a check, and one that is forgotten gives wrong answers. |
| continue from a much higher commit number | Nothing is ever used twice. But a commit's number is its index in Raft's log, which has no gaps. |
| a new epoch, as `hexad recover` makes | Every process must restart, and a command that reached only one node would later stop all the others. |
| **a record that connections compare** | One check, in the handshake. A folder that lacks the record sets its newer data aside, and only then gets it. |

My first version of the last had one phase, and a flaw: had the command reached one node that then died, the cluster might have gone on
normally, and the record's return would have made *every* node set its data aside. Now all nodes that are present first prepare it.

The simulation found one bug at once. The first call to a node that has restarted may only discover that the old connection is
dead. A voter that was running was thus taken for absent, and shut out, and no majority was left. The members are now asked twice, and the
command stops if a voter answers one question and not the other.

I had meant to leave out the case in which only half of the voters run. The simulation would not have it: of three voters one lagged,
lost its vote, and then one of the other two stayed away. With exactly half missing, neither half can commit alone, so one half can safely
be told to stop counting the other. Each of its voters starts again, because a write may be on just one of them and only a survey finds it.
With *more* than half missing the command refuses. Those might be a working majority behind a broken link, and that case is `hexad recover`'s.

Two things about that were wrong, and real processes showed both. First, *each* half can be told so, and the 503 advised both to. When they met,
each set its log aside for the other, and no log was left. Allowing only the half with the lowest voter would prevent it, but would leave the other half with only
`hexad recover`. So the advice now warns, and a node that finds two resumptions with no node in common stops and changes nothing.
Second, the commit of the last write is often known only to the half that had the leader. Its replicas looked as if they were ahead and were set
aside, even if they were a shard's only ones. A resumption now records where the newest log ends, and a replica that ends in that entry's term, and no later, stays.
So do the staged files of a load that was opened before the resumption, which may be committed and not yet adopted.

Two more mistakes lost acknowledged writes, again on real processes.

- **A command that could not work still took effect.** With four of six disks unmounted and a fifth voter down, the checks passed and the resumption was put in force. The log
  then refused to go on, as it does whenever most voters are empty, and the command timed out. When the disks came back they had missed a resumption, and set aside the only logs with
  the newest writes. The command now makes the survey's checks first. Undoing a resumption that has failed was the alternative, but a timeout does not show that it has.
- **`hexad recover` knew nothing of resumptions.** It told histories apart by Raft terms, and voters on old disks begin the same term again. Given the absent node's folder, it preferred
  that longer log, brought the dropped writes back, lost the later ones, and exited with 0. A report now carries its folder's resumptions, and the plan leaves out what the node would have set aside.
  Refusing such a folder would be simpler, but its other replicas may be a shard's last.

Two relatives of these turned up in the simulation.

- **A replica was kept only if it ended in the last entry's term.** If the power failed during an election, the newest log ended in a later term, and the only replicas of a shard were
  set aside although every disk was sound. A resumption now records the terms of all the entries that it keeps. Keeping any replica of an earlier term would have been simpler, but
  such an entry may have been overwritten in the newest log.
- **A recovery left the staged files of the loads that it dropped.** A load is named by the commit that opened it, its files always have the same names, and a client does not send
  a file that a node has. So a later load under the same number could adopt them. They are now removed when the node first starts, and stay in `before-recovery`.

One case is only warned of. If a shard's replicas are all absent and all hold a dropped commit, none is left. Rolling one back is not enough, since its dictionary would keep ids
that the log has meanwhile given to other terms.

## Can the tests fail?

Each of these was planted by hand.

| planted bug | the test that fails |
| --- | --- |
| one more voter may be missing or empty | `six_voters_wait_if_those_that_are_away_may_hold_the_last_copy` |
| a change of voters at the end of the log is ignored | `voters_whose_log_ends_in_a_change_of_voters_do_not_count_on_the_old_majority` |
| only commit numbers are compared, and not terms | `a_waiver_is_refused_if_the_only_log_left_is_long_but_a_deposed_leaders` |
| half of the voters go on without a new survey | `half_of_the_voters_go_on_by_themselves_and_keep_what_any_of_them_holds` |
| a replica that is ahead is kept; the handshake lets the absent node in | `a_voter_that_alone_held_writes_sets_them_aside_and_answers_like_the_others` (the second only once I had added a check for it) |
| the voters do not leave the missing leader's term | **none** |
| a leader proposes during a change of voters | **none** |

The last two rest on the arguments above. Each needs an order of several messages that no test here produces. I had written a test for the first,
and removed it when it passed with the bug in place.
