# The room that was held for one large write could stop all writes for good

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** Three nodes had 36 MiB free each, and were sent one update of 200,000 triples. It got a 503, and so did every later write, since "the commit log's disk is full". Nothing had been written.
The same happened if the update was committed, and something else then took the disks below 16 MiB. No release had this: it came with [the fix for large writes](disks-fill-under-large-writes.md).

**Cause.** A voter held room for the most that an entry can take, which is often ten times what it takes, and only later entries used the rest up. But a disk with less than 16 MiB free takes no entries. So the room stayed held, and kept the disk short.

**Fix.** A voter holds further room only if that leaves the 16 MiB free. And if its disk has been short for 5 s, and what it holds beyond the usual 4 MiB would cure that, it gives it back.

A second way to stop every write was a system that answers `fallocate` with `ENOSYS`, as a filter of system calls may. That now counts as a file system that cannot allocate in advance.

**Cost.** A large write needs 16 MiB more of free room. A voter that gives room back is without its reserve between two system calls.

**Tests.** log: `the_room_that_is_held_for_a_write_does_not_fill_the_disks` and `room_that_a_write_left_over_is_given_back_when_the_disks_run_short`. Both fail without the fix.
On real processes, with file systems of 100 MiB, both cases refused a small write without the fix and took it with the fix. With `strace` injecting `ENOSYS`, four writes of four got a 503 before, and none does now (repair: `writes_are_taken_where_fallocate_is_unknown`, which fails without the fix).

**Attempts to break it.** Reading found no way to harm an entry. Room is given back by the log's one writer, after the rest of its job is durable, and a failed job is redone before it gets there. The cut is at the end of the last synced entry,
so a power cut finds the same bytes whether or not it reached the disk. A damaged segment has been set aside and replaced by then.

Two attempts on writes succeeded, both after a restart, which forgets how much room the segment holds. Both are fixed, and their tests (log) fail without the fix.

- Room that was left over before the restart was never given back, so writes stayed refused. A voter whose disk has been short for 5 s now gives back once whatever it may hold (`room_that_a_write_left_over_before_a_restart_is_given_back_too`).
  It does so only once 4 MiB are free, since it could otherwise lose the reserve that elections need. Until then the disk counts as full.
- With 16 to 20 MiB free, two restarted followers refused even the smallest write, since the reserve that they already held would not have left 16 MiB. The usual reserve now needs no margin
  (`restarted_followers_take_small_writes_with_little_more_than_the_least_free_room`).

Somebody else tried those two fixes, and broke neither. Three real nodes on file systems of 100 MiB were all killed and started with 16.2, 17, 19.9 and 21 MiB free, and took a write each time. After a large write they were started with 2 MiB free,
and answered reads, and then with 8 MiB, when they gave 12 MiB back and took writes. Their disks were then filled and the leader killed, and reads went on, so the reserve had been taken again.
By reading, the one try is used up even if an I/O error makes it fail. The room then stays held until the voter's next start, or until the disk has room for writes, which use it up.
