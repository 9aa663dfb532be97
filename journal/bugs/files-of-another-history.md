# A node changed a folder of another history before it stopped

Status: fixed

Found by: the independent check of the promises.

**How it showed.** The checker's `fork` fault failed now and then. A node that was started on a folder of another history stopped, as it must. But it had first removed a run that no manifest listed, or appended to `log/voter/synced`.

**Cause.** A node compares histories with its peers before it opens anything. But by then it had read only its stores' manifests and its saved layout. If no store had flushed since the histories parted, only the log showed it, and the log
was read later. So the node passed, opened its log and its stores, and stopped a moment afterwards. The same happened whenever no peer answered in time.

**Fix.** The log's commits are read before the node meets any peer, so such a folder is refused before it is opened. A node that reaches nobody still starts, but opens its stores only once a quorum has answered it,
and its voter writes its notes (`synced`, `committed` and `incarnations`) only after its survey. Until then it only clears away what a crash left half-written under a temporary name, and sets a torn end of its log aside.

**Cost.** A restarted node opens its stores one round trip later. While it is out of touch with the log, its status shows no size or commit for them.

**Test.** replicas: `a_folder_of_another_history_keeps_its_files_if_only_its_log_shows_that_or_it_starts_behind_a_cut`, which fails without the fix. `fork` had been loosened to let unlisted runs go, and again demands that no file changes.

**Found on the way.** With the new timing, `a_recovered_zone_that_has_taken_no_write_gives_way_to_later_ones_and_can_be_undone` failed. A starting node showed its epoch in handshakes one read of the disk before it answered questions.
Old nodes that asked in between got no answer and stopped, so the recovered node never heard of their later write, and served without it. It now answers first. The test is unchanged.

**Attempts to break it.** One file still changed. If the log held a later layout than `log/layout`, a node that reached nobody saved that layout, and the test above failed once voters noted their commits.
A layout that only the folder's own log vouches for is now saved after the voter's survey.
With real processes, a folder of another history that held a later split and had lost its `log/layout` was started three times behind a cut. It answered nothing, stopped when the cut healed, and no file changed.
