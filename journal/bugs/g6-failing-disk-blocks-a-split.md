# G6: One failing disk keeps a split from ever ending

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

A split was called off only for a node that was dead or short of room, and no load opens while a shard splits.

A split is now also called off once a node that it needs has been [sick](g1-stalled-disk-stops-its-zone.md) for 15 s, and none starts by itself while one is. A move to a sick node is called off
after `dead_after`. A disk that refuses writes for lack of room reports no free space, whatever the file system says, so a quota counts as a full disk does.

A split is lost, and must be begun again, if one disk call takes 15 s.

Tests: replicas: `a_sick_disk_keeps_no_split_waiting_and_so_no_load`. The script exited with 1 before, and with 0 after.

**Attempts to break it.** Its script was run again on a busy machine, and exited with 0. The change was read. By that reading, a node that is paused for 15 s inside a call to the disk may have a split called off as it wakes, which loses no data.

Disks that fail only some calls still held a split up, which is [fixed](a-node-that-cannot-write.md). Failing links or renames, `EROFS` and stalled unlinks did not. Nodes were retired while their own disk, or that of a source, stalled or failed, within 33 s.
