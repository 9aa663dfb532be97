# Old copies of a lone voter, and resumptions that are forgotten

*A start without a voter and `hexad cluster resume` have since been removed, since both lost writes. See [A2](bugs/a2-start-without-the-last-copy.md) and [A3](bugs/a3-interrupted-resume.md).*

Each of these was found by running real processes as a careless operator would.

**A copy of a lone voter mixed two histories.** A recovered zone was copied, the other zones rejoined and took 13 writes, and the
copy was then started alone and took 41. When the others returned, every node answered with the 41 and without the 13. After shrinking
to one zone and growing again, the answer held writes of both sides. The two sides had used the same Raft terms, so Raft saw one log.

- After shrinking, the cluster's file names zones that the folder's layout lacks. The node now waits for them, as a founder did already.
- After a recovery that is not possible: the copy, the file and the silent peers are just those of a zone that must work alone.
- Fencing the growth like a resumption was rejected. A node of the first zone that was down meanwhile would set aside a shard's only copy.
- So the copy serves, and is stopped when it meets the others. A lone voter skips a random number of terms at each start, stops when it
  hears of a layout that it did not commit, and feeds nobody who has one. The last was missed at first: a replica took the copy's
  entries in the moment before it stopped. What is still not caught is in docs/promises.md.

**Forgetting a resumption lost every write since.** A folder without its record of `hexad cluster resume` takes itself for one that was
absent, and sets aside its log. The record was left out of `before-recovery`, so undoing a recovery lost 10 of 20 writes, and a damaged
record counted as none. It is now kept with the rest, and holds its list twice. If both halves are damaged the node does not start.

**A leader took writes that no majority could sync.** With the disks of three of six voters full, a write got a 504. Followers now
report a failing disk at once, and the leader refuses. Waiting for the next heartbeat left a gap that the test found.

**A node that woke from a freeze called itself ready for 8 s,** although the cluster had been resumed without it (seed 6006 of the
independent check). It dated its contact with the log by when it read a reply, and asked the seeds about resumptions only once out of touch.

- Dating each reply by its question was the first idea. It is not enough: a voter counts ticks, so after a freeze it still believes
  that it hears a leader, and tells its own node so in answer to a new question. It would also take up to 3 s off the 8 s of an idle feed.
- So a node treats 2 s in which it did not run as a freeze. After one, only a quorum that it asked after waking puts it back in
  touch. A node that is starved of CPU for that long is treated alike, and is not ready until its next confirmed snapshot.
- A node that a peer refuses for its resumptions now asks the seeds without waiting to be out of touch. That covers shorter freezes and partitions.
