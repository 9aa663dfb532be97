# J20: a shard without any manifest, or a dictionary without some terms, cannot be recovered

**Found by** the developers, who [argued](b10-damaged-on-every-replica.md) that no exact recovery is possible. Another has checked that, by reading.

**Without a manifest, the argument holds.** A `DROP` changes no run. It is in the log until that is trimmed, and then only in the manifest until a merge. So two shards, of which one has dropped a graph, can have the very same runs.
The list of commits does not tell them apart, since it notes a cleared graph like a written one. Other shards may have merged that clear away. Whatever is built from the runs is wrong for one of the two, so `hexad recover` refuses, and deletes nothing.
If the log still has all of the shard, it is built from that.

**For lost terms it holds too.** An id is a counter, and says nothing of its text. That is only in dictionaries and in the log, and a recovery [reads all of those that it is given](recovery-and-damaged-dictionaries.md).

**A third reader looked for another source of the clears,** and found none that is sure. The other shards forget a clear as soon as none of their own runs is touched by it, and a graph may lie in one shard alone.
The manifest is also alone in giving a load's files their commit, in telling a merge's inputs from its output, and in telling a whole flush from one that a crash cut short. Any further copy of it would be one more manifest.

**It did not cover a side that is rebuilt,** which [now keeps its tags and history](rebuilt-side-loses-the-history.md).
