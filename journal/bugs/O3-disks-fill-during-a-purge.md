# O3: disks that fill up during a purge stop reads

Status: fixed

Found by: the tester who checked a record of clients' requests.

**How it showed.** The disks filled up just before the erasure committed, and every query then got a 503.

**Cause.** That of [R1](R1-purge-without-room.md).

**Fix.** The same: an erasure is applied in memory.

**Test.** node: `an_erasure_that_commits_without_room_stops_no_read_even_after_a_crash`.
Its set-up at first left room on some seeds: see [R1](R1-purge-without-room.md).
