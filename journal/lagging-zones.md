# Recovering a zone in which a node lags

**Problem.** `hexad recover` needs one commit at which every shard of the surviving zone can be read. Nothing made sure that there was one. If a node was cut
off, the log was trimmed behind the other two zones, and the node's neighbours merged away the versions of its last commit. The zone's disks were sound and
held no state of whole writes, so even `--roll-back` was refused. The recovery simulation met this in about one seed of 300 (100181, at d280486).

## What has to be kept

| option | why not, or why |
| --- | --- |
| Recover each shard at its own commit. | Writes would come back in part. |
| Trim the log only behind all three zones. | A zone that is down would fill the log of the other two, and stop writes. |
| Only the zone's voters keep their log for it. | Not enough: the lagging node may be the zone's only voter, or the whole zone may have been away. |
| Only keep old versions, back to the lagging node. | Not enough: the zone's voter goes on acknowledging writes, which could not be replayed across the gap. |
| Both, behind one number for each zone. | Chosen. |

That number is the zone's *recovery point*: the newest commit that all its serving replicas can be read at. The leader already asks every node for its status in
each review, so it works the point out from the answers and sends it with the next question. That adds no message, and nothing to the path of a write. Letting
each node ask its zone would have taken a connection between every pair.

Our first thought was to use the least commit that the zone has synced. That is wrong when a whole zone comes back: one shard is copied afresh and has no history,
and the least commit is one that it cannot be read at. So the point moves only while the ranges overlap, and the folder that a copy, a move or a split replaces
stays until the point has passed it. That also removed a special case, in which an intact old folder was deleted at once.

**The bound.** A silent node is replaced after `dead_after`, which ends the matter. Otherwise a node lets go after a day, when its free space is under twice its
largest store, or when old `CLEAR`s take a quarter of the memtables' memory. A voter keeps at most 4 GiB. Being able to run outranks being able to recover alone.

**The extra entries feed nobody.** At first a lagging replica could replay them too, and a test that expects the log to be trimmed failed. It was right:
`log_retained_bytes` says where copying becomes cheaper than replaying, so feeds still end there.

## The planner

- Older logs are replayed into the stores, up to where the newest log begins. At first only a node's own log was, since reports cross machines and entries do not, and we took
  the other case for too rare to matter. The simulation found it twice in its first 2,200 seeds (101897 and 102104). So the command now asks for a copy of the other
  machine's log. Putting entries into the reports would have made them gigabytes long, and serving old logs after the start would have added a second kind of feed.
- A replica that lacks a bulk load's files is brought to the commit just before the load. It used to go back to its last flush.
- Any stores that cover the buckets will do, such as a shard that has since been split.
- A shard with no intact store is rebuilt from a log that was never trimmed. The first version of this replayed a deposed leader's entries, because the damaged store
  had been the only witness against them. A damaged store's manifest is now still read, and if that is what is damaged, the replay ends at the last confirmed commit.
- `identity.json` has a copy. The simulation used to excuse any refusal after deliberate damage. Once it did not, 5 of 600 seeds failed, all for this one file. Seed 108464 was then refused with both unusable, so a running node now checks the copy and mends it.

## Votes do not wait for copies

After a recovery, writes wait until a second zone votes. A node got a vote only when all its replicas were current, and only in a review that moved no shard. Both grow with the data.
A voter needs only the log, so now any node that is in touch can have a vote, and each review may change both the replicas and one vote.

Every acknowledged write is still synced in two zones, and the log is not trimmed until two zones have synced every shard. But the new zone cannot be recovered alone
until its copies are done, because the data from before the recovery is still in one zone only. Waiting did not protect that data either.

## The last entry of a log

A damaged last frame looks like a torn write. The note of the commit index told them apart, but came 20 ms late, so a kill just after an acknowledgement left no trace.

| option | why not, or why |
| --- | --- |
| A second sync for each write. | It is the only complete answer, and doubles the time of a write. |
| Take a frame of full length for damaged, and a short one for torn. | Pages reach the disk in any order, so a power cut would then stop a lone voter. A file can also lose its end. |
| Append the synced position to a note, unsynced, before answering. | Chosen. It is one 24-byte write to the page cache for each sync, about 14 µs on a busy machine. Its effect on the sync itself was lost in that machine's noise. |

An entry that was synced need not have been committed, and a deposed leader's damaged entry must not stop the log. So the voters stop only if those that lost it, are empty or are
missing could have been a majority. What remains is a power cut that takes the note, together with damage to that very entry on every voter that had it.
