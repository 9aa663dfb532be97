# PL5, KN120: A node that restarted amid a copy refused every request

**Found by** the independent test of placement.

**How it showed.** After any purge, however old, a node that was killed amid a copy answered 503 "has missed a purge" until the copy had ended.

**Cause.** A new replica begins with an empty store, in case the log can fill it. That store stood for the replica throughout the copy, and no purge had swept it.

**Fix.** A replica's `Contents` are lost, unbuilt or built, and its role says whether it is lasting or an extra. The purge, the measure of the disk, deletion and star files match on those. An unbuilt replica reports that it is copying.
The empty store stays on the disk. Removing it for the time of a copy was considered, but it would have to be made again at every failed try, and the log may be the only source that is left.

**What failed.** At first any empty store that had lost its feed counted as unbuilt. An empty shard that had moved was then deleted while queries could still read it, which an existing test caught. So one that has ever been current is built.

**Cost.** None.

**Test.** `a_purge_does_not_wait_for_extras_and_a_restart_amid_a_later_copy_is_no_missed_purge` in `crates/node/tests/replicas/at_rest.rs`.
