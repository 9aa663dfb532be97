# J51: a large update stalls under faults, and its 503 called the outcome unknown

**Found by** the check of history, counts and search, in seed 102004.

**Cause of the words.** A step before the commit timed out, and its error was quoted. It now says that nothing was changed.

**The stall: tried, and taken out.** The guess was the 10 s that a replica gets to fetch a file. But with a frozen replica the update took 3.5 s, since the connection is given up first. Watching pings cut that to 1.3 s, which does not explain 12 s.
During a split no load may open, so the update waits for it.

**Test.** None for the words. `J51-large-update-waits-for-a-split.py` is expected to fail, and holds with the frozen replica alone. **Cost.** None.
