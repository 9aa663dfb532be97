# What is left in the log, recoveries and backups

Each known fault of these parts was read again against [the promises](../../docs/promises.md). Those that were fixed have files of their own:
[KN23's half second](J21w-old-nodes-keep-telling.md), [KN25](KN25-keys-in-backups.md), [KN46](recovery-names-positions.md), [KN66](DK7-one-file-keeps-a-cluster-down.md) and [half of KN70](I21-ready-means-reached.md).

## No fix is possible

Each of these has a twin: a history in which every byte and every message that the nodes can reach is the same, and in which the promises demand that they go on. No program can act differently in the two.

| | the case | its twin |
| --- | --- | --- |
| KN1, KN2 | Every disk that had a write is an old copy, or is cut cleanly before it. | The power failed before the write was sent. No copy is left either, so the first promise does not apply. |
| KN3, KN4 | The same, and a member that showed the write had a stalled disk, or a full one that copies on write. | The same twin. The member's disk has taken nothing. Not to show the commit would stop a node after one ordinary fault, which [was tried](J7-members-forget-what-they-showed.md). |
| KN5, KN7 | Old folders are a majority, or all that a recovery is given, and no newer node answers. | All nodes stopped when the copies were made. |
| KN6, KN23 | A zone is recovered while the others are out of reach. | They were destroyed, as the operator has said. Once both sides have written, no one history holds both; the old folders keep theirs. |
| KN15 | A copy of a cluster writes and backs up first, and the original has written nothing since. | The copy is the cluster, after a move to other machines. If both have writes, the restore asks. Format 15 recorded nothing to tell its copies apart. |
| KN24 | Version 0.2.0 left a torn note. | A finished record was damaged, and its write was acknowledged. The command keeps the write, names it, and needs `--roll-back`. |
| KN45 | A second recovery from old copies counts lower than the first. | There was no first. Numbers are drawn so that a stranger's is refused; below 2^53, which clients need, two unrelated draws can always meet. |
| KN64, KN68 (two voters) | Half of the voters are gone. | They are cut off. Whatever lets one half go on lets the other do so too. |
| KN67 | Most voters have lost both ends of their logs, and another seems to have everything. | They had a later write without it. |
| KN69 | After a restart of most voters, one member stays silent. | The voters are old copies, and that member alone has seen later commits or holds a vote by now. The operator can declare it lost. |
| KN156 | A folder stopped just after the first write of another history. | It is a leader whose write was never committed, and which must rejoin by itself. Its entries are kept. |
| KN157 | The terms or entries are in no folder at hand. | None is needed: there is nothing to recover them from. The command says so, and asks. |

## They break no promise

- **KN3 with a disk that is only slow, and KN4 with both files lost.** The member holds no copy of the write, only its number, so with every voter's disk old no copy is left. The notes turn some such losses into a wait. To wait longer than 0.1 s for them would slow every read on a slow disk,
  and to take lost notes for a doubt would hold a whole start up for two files that hold no data. Both would guard only against a loss that has already happened.
  That is true of the first promise. But the page of promises excuses only a stalled or slow disk from remembering, so KN4 stays a known issue.
- **KN22.** With one disk or one zone, the loss of that disk leaves no copy. The first promise is about zones that fail apart.
- **KN70, the first half.** A restarted voter stays unready beside one that cannot dial out. It serves, and no promise says that it is ready. If it said so, a rolling restart would stop the third voter next, and those two could not elect a leader.
- **KN73.** With the leader's limit on open files lowered to 3, writes at another node stopped for 0.8 s while it handed over, and none failed in 20 s. With a follower's, none took over 0.4 s.
  Writes do stall if most voters can open no file, as they do if most disks fail their writes, and go on afterwards. No client can cause that, since a node keeps a quarter of its descriptors for the log and its peers.
  To hold the note's copy open would gain little: the note itself begins again after 4,096 writes, and no replica could flush. A quota was not tried. One voter that it keeps from opening its log no longer holds up a start.
- **KN77.** A purge promises that the text is on no disk. A file in `overruled/` may hold that text, and may be the only copy of an acknowledged write. To delete it unasked would break the first promise, and to pass over it that of the purge. So the purge names it.
- **KN81.** The node stops with a message, and loses nothing. A tester pointed out that it could copy the replica from a peer that is past that commit, which was not tried.

## Open

- **KN65,** a voter on a full disk cannot catch up. No new attempt was made.
- **KN8.** We held that a folder which is removed just before a write is acknowledged has a twin that is removed just after. A tester refuted that: the removal can be seen, and goes unnoticed for about a second. The page of promises states that second. No fix was begun.
- **KN15, for a cluster that was rolled back.** The twin above does not cover it. Not begun.
- **KN68, the second half; KN71; KN72.** Not begun.
- **KN79.** A split gives each half all the clears of its shard, and asks for no room. To refuse the split would leave it pending for as long as a tag holds those clears. The fix is for a node's stores to share one list, and was not begun.
  `splits_do_not_multiply_the_clears_that_a_tag_holds` is expected to fail. The log's state still grows with each election, since a folder of any age is compared by those terms, and any commit's number follows from them.
