# M8: a disk that failed to mount was taken for lost, and a write went with it

Status: fixed

Found by: the review of bca937f that drew up the list of bugs.

**How it showed.** Nodes 1 and 2 of three had a write. At the next start node 2 was on an older copy of its disk, and node 1's sound disk was not mounted. The cluster answered 200 without the write.

**Cause.** A survey is conclusive when every voter answers, and an empty folder's answer counted as its voter's. So starting a node on an empty folder declared its disk lost, and a service manager does that unasked.

**Fix.** A stand-in's answer says whether its disk may still come back, which it may unless the process was started with `--replaces-lost-disk`. Such an answer does not count towards "every voter" (`Basis::AllMachines`), so it takes
an admitted majority to let that voter in. The word is kept only in the process: it covers one node and one start, and no log that goes later. The limits on how many stand-ins there may be hold with the flag as before.
The 503, the log and `cluster up` name the machines and both ways on. The errors about missing commits used to name only `hexad recover`, and now first say to put disks back.

**Relatives.**

- A folder that has lost only `log` or `log/voter` is a stand-in too, and so is one that was started empty before and now has an identity.
- The log's founding must work with empty folders, since a power cut can interrupt it, so the rule rests while nobody knows of a later commit. That left a hole: a voter that had been down since its first moment would found the log
  again with two unmounted ones. A founding writes the first voter's folder first, so the exception no longer holds if that one is empty.

**Options.**

| | why not |
| --- | --- |
| An undeclared stand-in does not answer surveys at all. | One line, but the others could not say why they wait, nor tell too many empty folders from machines that are down, and a founder that missed the announcement would stop the founding. |
| Save the word in the folder. | It would travel with copies of the folder, and outlast the moment at which it was true. |
| `cluster up --replaces-lost-disk` restarts empty nodes that are waiting already. | It would declare more than the operator asked to start. The error prints the two commands instead. |
| Ask for the flag for empty members without a vote too. | They hold no log. An empty one matters only if most voters are old copies and every member that knows better is empty or old too, which docs/promises.md lists. It would stop each cold start at which any one of hundreds of disks is new. |

**A wrong first version.** It also asked for the flag when a log was removed under a running voter, and two existing tests, in which the cluster mends that unaided, stopped. They were right. A write is acknowledged only once a majority
has noted its commit, so a process that was admitted still knows of every such commit, and tells the survey as a member. It needs no flag. A survey without a leader now insists on that answer from each stand-in, where a late one used to be left out.

**A false alarm that now mattered.** In seed 15 of the simulation with unreadable files, a node got a vote, met an I/O error before it had begun its log, and on trying again took the log for lost. A power cut at that moment did the same.
That used to cost nothing, and now asked for the flag although no disk had gone. A log no longer counts as gone if the folder has a layout but has never saved an incarnation, or shows that it discarded its last log. A recovery judges by the same signs.

**A second false alarm withdrew the flag.** In seed 2 of `an_operators_changes_and_mistakes_break_no_promise`, all voters waited for good for the disk of node 9. The first guess, that a newcomer's first vote made it a stand-in, was wrong.
The trace shows that node 9 did replace a machine, on an empty disk and with the flag. That disk was full, so the voter could save neither a layout nor the first file of its log. On trying again it found no log, took that for a new loss,
and so dropped the operator's word, which covers no log that goes later. Another voter then lost power, and no admitted majority was left. Nothing was lost, and another start with the flag would have ended the wait.
Now a missing log withdraws the word only if the process has had one: its folder was not new, or it has seen a log's files or opened one. Who counts as a stand-in is unchanged. Skipping the whole check after a failed first attempt
would also have silenced the false "the commit log has gone", but would miss a disk that is unmounted just before that attempt. The test is `the_operators_word_outlasts_failures_to_begin_the_new_log`.

**Cost.** A cold start with a new disk in a voter takes one flag. With two voters every replacement does, since the other is no majority.

**Tests.** replicas: `lost_disks.rs`; repair: `an_empty_folder_replaces_a_disk_only_when_that_start_says_so`; simulation: `voters_wait_for_an_unmounted_disk_that_nobody_has_declared_lost`, for which `plant-bugs.sh` has `declare_every_disk_lost`.
Tests that replace a disk without a running majority now pass the flag, and so do those that demand a wait for too many empty folders, or they would wait for the wrong reason. The simulation passes it only for machines whose disk it has emptied,
so all its other power cuts show that no flag is needed without cause.

**Attempts to break it.** On real processes. The launcher and all nodes were killed at five points of a founding, and under writes at three of growth, and during and after a retirement. No start asked for the flag, and no write was lost.
A cluster from bca937f, with one voter empty and one back on an old folder of format 12, waited, and the commands that it printed brought back every write. [Members without a vote were covered later.](unmounted-members-beside-old-voters.md)
