# J51: a large update stalls under faults, and its 503 called the outcome unknown

**Found by** the check of history, counts and search, in seed 102004.

**Cause of the words.** A step before the commit timed out, and its error was quoted. It now says that nothing was changed.

**The stall: tried, and taken out.** The guess was the 10 s that a replica gets to fetch a file. But with a frozen replica the update took 3.5 s, since the connection is given up first. Watching pings cut that to 1.3 s, which does not explain 12 s.
During a split no load may open, so the update waits for it.

**The wait for a split stays.** A half cannot adopt a load's files, so a large update that overtook a split would have both halves built again. Steady large updates would then keep a shard from ever splitting, which is worse than the wait.
To end it, the update would have to stage files for the whole and for both halves. That was not built.

**Test.** None for the words. `J51-large-update-waits-for-a-split.py` is expected to fail, and holds with the frozen replica alone. **Cost.** None.
