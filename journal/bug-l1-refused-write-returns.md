# L1: a refused write can appear after a recovery

Status: not reached

**How it shows.** A `PUT` with `If-Match` reaches the leader just as its zone is cut off. The others go on, a rival wins, and the `PUT` gets a 412. If those zones are then lost, and the
old leader's zone is recovered, the graph is the refused `PUT`'s.

**Cause.** A recovery keeps a log's tail unless a survivor contradicts it. It has to, since a write is acknowledged before any disk says that it is committed.

**What is left.** No fix has been tried. The plan builds on the rule of two whole zones (B5): acknowledge a write only when a voter in each has also synced a mark that the commit was made, and
let a recovery keep entries only up to that mark. It costs a second round of syncs for each batch.

**Test.** tests/known_bugs/L1-refused-write-appears-after-a-recovery.py, which is expected to fail.
