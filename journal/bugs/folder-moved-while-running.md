# A running node whose folder was moved acknowledged writes that no one folder held

Status: fixed

Found by: a tester of the fix for [files that are removed while in use](files-removed-while-open.md), on real processes.

**How it showed.** With node 3 down, the folder of node 1 was moved while it ran, and a copy was put in its place. It went on acknowledging writes. Node 2's disk was then lost. After 200 writes neither
folder was whole, and the cluster answered 503. After 3 writes it once started from the copy without them, and without an error.

**Cause.** The open segment and note stayed in the moved folder, while new files were made by path, in the copy. The check that a file is in place accepted it in either folder. An earlier version
of the check took a moved folder for damage, and the node then rebuilt its replicas in the folder that had taken its place.

**Fix.** Every call that goes by a name first checks that the folder's path still leads to the folder that was opened. If it leads to another, or to none, the call fails with an I/O error that says so.
That is not damage, so nothing is repaired. The log's writer makes such a call after the syncs of each job, so it acknowledges nothing more. The node counts as one with a failing disk, and goes on if its own folder is put back.

**Limits.** The check and the call are two steps. A single call that is under way just as one folder is exchanged for another can still reach the other. The check after the job then fails, so no write is acknowledged by it.

**Cost.** Two more calls of `stat` for each call by name, and so four more for each job of the log. Their time was not measured. A running node whose folder is itself removed no longer makes it again, and must be restarted.

**Test.** membership: `a_node_whose_folder_is_moved_acknowledges_nothing_and_leaves_the_one_in_its_place_alone`; runtime: `a_folder_that_is_moved_while_in_use_fails_as_a_disk_until_it_is_back`. Both fail without the fix.

**Attempts to break it.** A tester of the fix saw no false alarm with symbolic links, bind mounts, overlay or tmpfs, and found two bugs.

- A removed folder had become a failing disk, and so no longer took its replicas out. If its node had no vote, the zone went on counting until the next scrub: with a third zone down, 96 writes were acknowledged with one copy, for 57 s.
  Such a node now reports no store to the leader until its folder is back, so its zone counts for about a second (recover: `a_zone_does_not_count_while_a_node_without_a_vote_lacks_its_whole_folder`, which fails without that).
- After `hexad cluster up --dir ../c`, all writes stopped if the shell's working folder was removed, since the nodes' paths led through it. The launcher now resolves `..` (hexad: `a_clusters_path_does_not_lead_through_a_folder_that_it_leaves_again`).

Another tester made 31 runs of these two fixes, on one to nine nodes, and found nothing. A zone counted for at most 1.7 s after the fault, and again within 3.6 s of its end.
