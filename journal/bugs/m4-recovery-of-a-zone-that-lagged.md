# M4: the recovery of a zone that lagged dropped writes unasked

Status: fixed

Found by: a review of bca937f.

**How it showed.** Zone c was down while a and b acknowledged writes. `hexad recover --zone c` exited with 0 and dropped them, although the two folders that held them lay beside it.
With a and b behind a cut it did the same, and zone c then answered without their later writes too. [L3](l3-recovery-beside-a-running-cluster.md) had called that beyond any fix. It was only a wrong default.

**Cause.** The plan was judged by the survivors' own files, and a zone that lagged looks like one that is current.

**Fix.** There are two questions, each with its own flag. Neither flag changes the plan, so machines that are given different ones still make one recovery. A refusal names all that are missing at once.

1. *Can the folders at hand know of every write?* A write is noted by a majority before it is acknowledged, so half of the voters know of it. If the voters without a sound log at hand are a majority,
   it takes `--give-up-absent` (`recovery/absence.rs`). A log is sound if its note is intact and is its own. That of a voter which was started on an empty folder, has lost its log, or is still refilling is not.
   Damaged entries do not make it unsound: the note says what they were, and three logs that are damaged in different places are still joined without any flag.
2. *Do the folders that `--zone` leaves out know better?* Their logs and manifests are read (`recovery/set_aside.rs`). Later writes, other tokens, another history or a later epoch take `--roll-back`.
   They are at hand, so their sound logs count for the first question, and a drill on a zone that is current needs no flag. A repeated command finds them under their new names.
   One that cannot be read, or has lost its log, takes `--roll-back` only if the sound logs are too few to speak for it.

The check for nodes that still run now comes first, so that nobody is offered a flag while the cluster answers.

**Options.** None was timed.

| | why not |
| --- | --- |
| The flag whenever any voter is absent | Operators would learn to pass it always. With half of the logs it declares nothing. |
| Inspect the folders that are set aside in full | That reads every run of two more zones, and a damaged run says nothing about later commits. |
| `--roll-back` for any later commit there | Elections, marks and bases are commits too, and a clean stop can leave a zone without the last. The log already knows its last write. Tokens are not writes, so they are compared separately. |

**A wrong guess.** The first version counted the voters of the newest layout that was known to be committed. But three of six are enough only while there are six. If one of the three has just lost its vote,
and none has yet noted that commit, the other three are a majority of five and can write among themselves. A test that cuts the power at that moment failed on its first seed.
Every later layout in the entries at hand now counts too. Likewise, a machine in the cluster's file that the survivors have never heard of counts as a voter, since they may be copies from before the cluster grew.

**What is left.** Old copies of half of the voters' disks pass for current ones, if no newer folder is at hand. So does a copy of a recovered zone from before the machines that it gave up had joined again.
On several machines, each reads only the folders that it sets aside itself.

**Tests.** replicas, `left_out.rs`: every way to use, set aside or leave out each of three and of six folders (27 and 729 choices) keeps the write or is refused, and asks for a flag only where it is due.
Further tests there cover empty folders, unknown machines, other epochs and the change of voters. recover: `a_majority_of_the_voters_is_given_up_only_on_the_operators_word`,
`folders_with_later_writes_are_set_aside_only_with_roll_back` and `a_change_of_tokens_that_only_the_folders_set_aside_hold_is_not_dropped_unasked`, which fail on bca937f.

**Tests that were changed.** Those that give up zones pass `--give-up-absent`, as does the checker. Two tests of `--undo` set a later write aside on purpose, and pass `--roll-back`.

**Attempts to break it.** On real processes. A zone with old folders of format 12, beside current ones of format 13, was refused in spite of `--give-up-absent`. Of nine old folders, one that was set aside got only its current `last-commit` back:
`recover --zone` named that node and its commits, and went on only with `--roll-back`. Nothing broke.
