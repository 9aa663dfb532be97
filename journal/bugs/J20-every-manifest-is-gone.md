# J20: a shard without any manifest, or a dictionary without some terms, cannot be recovered

**Found by** the developers, who [argued](b10-damaged-on-every-replica.md) that no exact recovery is possible. Another has checked that, by reading.

**Without a manifest, the argument holds.** A `DROP` changes no run. It is in the log until that is trimmed, and then only in the manifest until a merge. So two shards, of which one has dropped a graph, can have the very same runs.
The list of commits does not tell them apart, since it notes a cleared graph like a written one. Other shards may have merged that clear away. Whatever is built from the runs is wrong for one of the two, so `hexad recover` refuses, and deletes nothing.
If the log still has all of the shard, it is built from that.

**For lost terms it holds too.** An id is a counter, and says nothing of its text. That is only in dictionaries and in the log, and a recovery [reads all of those that it is given](recovery-and-damaged-dictionaries.md).

**It does not cover a side that is rebuilt.** The other side has every version that a tag or `history` keeps, yet the lost one is built at one commit only. That can be fixed, by building it from versions and not from a snapshot.
Each version of a hub's entry would have to go to the shard that had it then. That has not been tried. A recovery names the tags that it would lose, and needs `--roll-back`.
