# J48: a shard held its queries while a purge rewrote its dictionary

**Found by** the measurements of [the purge](../purge.md). With 300 MB of text on one shard, in a development build, one query waited 2.7 s.

**Cause.** The replica rewrote the files as part of applying the erasure, and queries need the commits after it.

**Fix.** It only hides the terms, as it already did on a full disk, and leaves the files to the background flush. The slowest query then took 0.03 s.

**What is left.** A commit that needs a flush itself still waits for that one, and queries with it: a load, a write that finds no memory, or a further erasure that the leader sent before any replica had applied this one.

**Test.** `tests/known_bugs/fixed/J48-queries-while-a-dictionary-is-rewritten.py`.

**Cost.** None.
