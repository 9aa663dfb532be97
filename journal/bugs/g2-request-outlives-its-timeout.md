# G2: A request to a node whose disk has stalled outlives its `timeout=`

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

A call to the node's own replica blocked inside the future that also held the deadline. Once a few had, no thread was left for sockets, and `/ready` never looked at the disk.

The work of every query and write now runs in a task of its own, and the deadline and the reply stay outside it. Any disk call that is made on an ordinary or a control thread
first sees to it that another thread serves that thread's other tasks ([how](threads-for-disk-calls.md)), unless it is a read that the page cache can answer. That covers every caller, and not a list of them. The scheduler bounds
how many queries can block, and look-ups of terms go to the bounded pool of blocking threads once the disk has stalled. `/ready` says 503 while the disk is sick, and neither it nor `/metrics` calls the disk.

A write to a spill file now costs the waking of a thread. The free space in a node's status is up to a second old. A request that has itself blocked on its entry node's disk is not hedged, and gets a 504.

Tests: repair: `a_request_that_waits_for_the_disk_ends_at_its_timeout`. The script exited with 1 before, and with 0 after.

**Attempts to break it.** Its script was run again on a busy machine, and exited with 0. With the writes of all six disks blocked, `/ready` answered on every node, and a query gave the right count. No other case was tried.

Later, three ways were found, and are fixed: [a lock that is held across a spill, a spooled answer](lock-held-across-a-stalled-disk.md), and [the node's own log file](log-file-on-a-stalled-disk.md).
