# B11: undoing a recovery as the manual said left the other nodes stopped

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** The nodes that had met the recovered zone refused to start after the operator had put the former folder back. Their error advised throwing away the only copies of five writes.

**Cause.** They obey a `superseded.json`, which neither the error nor the manual named. The manual's steps also left out the folders that `--zone` sets aside, and that later writes are dropped.

**Fix.** `hexad recover --undo` does all the steps: it restores the former files, keeps those of the recovered epoch, puts back the folders that were set aside, moves away those that joined since, and removes the notes. It checks every folder
before it changes any, can be cut short and repeated, and takes `--roll-back` if the log shows a write since the recovery. The errors of the node and of the launcher say that the folder may hold writes that the recovery lacks, and name both ways on.

**Cost.** None.

**Tests.** recover: `undoing_a_recovery_brings_back_every_folder_and_drops_later_writes_only_when_told_to`; replicas: `a_recovered_zone_that_has_taken_no_write_gives_way_to_later_ones_and_can_be_undone`, which cuts the undoing short at every
write. The reproduction script showed the bug before, and holds now.

**Attempts to break it.** A recovery that had grown back and taken writes was not undone without `--roll-back`, was undone with it, and a second undoing did no harm. It was then made again, and two folders of the undone epoch were put
beside the new one: nothing answered, the error named both recoveries, and with the right folders every write was there. An undoing with a damaged `identity.json` worked too.
