# A recovery took a commit off a token's list

Status: partly fixed

Found by: the developers, and shown by a tester of the known limits.

**How it showed.** After a recovery that rebuilt a side, a token's list lacked a load of 1,100 graphs that it could read.

**Cause.** The list of graphs was stored only when the floor was about to move, which is every 225 s, and such a recovery moves it at once.

**Fix.** The leader stores it at its next review, within 2 s and a scan. That costs two questions to the log at each review while there are commits.

**What remains.** A failure within that time, followed by such a recovery, and commits that the floor passed in format 14.

**Test.** history: `the_graphs_of_a_commit_are_stored_long_before_its_snapshot_goes`.

**Looked at again.** Below the floor, merges round stamps up and drop what was deleted, so a later scan would both miss commits and show hidden ones. For format 14 nothing else is left to go by.
The seconds before a list is stored could be closed by holding the acknowledgement back until then, or by [a rebuilt side that keeps its history](J20-every-manifest-is-gone.md). Neither has been tried.

**Since a rebuilt side [keeps its history](rebuilt-side-loses-the-history.md),** those seconds no longer show the bug. With `review_interval=1h`, so that no list is stored, 056c5d77 lost the load for two of five choices of lost files, and de77e613 for none.
That is now `fixed/J28-recovery-just-after-a-load.py`. By reading, a recovery still moves the floor if a store keeps less than the layout promises. No case of that was built, so the limit stays in the manual.
