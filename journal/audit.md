# The audit of reads

**The problem.** A token read diagnoses, a wrong token was refused, and an administrator dumped the store. None left a line.

| question | chosen | why not otherwise |
| --- | --- | --- |
| Where records are kept | In files of the node that answers | In the commit log each read would be a write to two zones, and reads would stop with writes. The price is one copy, so the manual says to ship them. |
| Which routes | All, around the guard, with a closed list of quiet ones | A list of routes to record misses the next one. |
| Which graphs | All that the token may read, unless the handler narrows that by the plan | The graphs that a scan really touched are known only on the shards, after a stream has begun. And an empty answer tells of a graph too. |
| The hash's key | One for each node, in its folder | A cluster has no shared secret unless it has `peers.key`, and that changes. `--query` has each node hash the text. |
| A change of a token | A record before, and one after | A crash between the commit and the record would hide it. |
| A write on a node that cannot record | Refused before it begins, or else a 504 | A 503 says that nothing changed. |
| Room | Each file is allocated twice its 16 MiB | A separate file of ballast could be taken by a merge in the moment after it was removed. |
| A flood of refusals | 200 and then one a second, for strangers and for tokens apart; the rest are counted | With one allowance, a stranger could hide a token's refusals. |

With the audit off, a request pays one branch in the guard and one in each handler that would narrow the graphs.

## Cost

**Method.** Clusters of six nodes with and without the audit ran on the same four quiet cores, with 2 million triples on ext4 over a virtual disk. Clients sent look-ups by accession to one node of each in turn, eight turns to a run, and waited for each answer.
The figures are the CPU that all nodes spent on a look-up, in three runs. An earlier measurement did not alternate. It gave 26% for a lone client, against a look-up of 1,200 µs, and only noise for many.

| clients | no audit, µs | syncs 2 ms apart | **waiting for company** | median time in ms: none, apart, company |
| --- | --- | --- | --- | --- |
| 1 | 599, 630, 635 | +54, +51, +53% | +55, +52, +55% | 0.7, 1.2, 1.2 |
| 4 | 600, 621, 600 | +10, +12, +12% | +6, +5, +9% | 1.4, 3.1, 2.1 |
| 32 | 349, 332, 328 | +9, +12, +10% | +12, +7, +6% | 6.4, 8.7, 8.8 |

A run on a busier machine gave the first way +44 to +73%, +16 to +25% and +13 to +18%. The second was not in that run.

Nearly all of the cost is for each sync, and not for each record. A fixed gap has a few clients wait for a timer when all of them are already waiting, and it is too short for many.
So a record now waits while other requests are under way: for 5 ms at most, until there are 32, and never for a request that is older than 5 ms. Those numbers were not tuned.
The syncs also moved to the threads of the commit log's, where sixteen long parses cannot hold every read up. That came from reading the code, and was not timed.

**A lone client misses the aim of 10%, and on this disk it must.** It sends nothing until it has its answer, so its records cannot share a sync. A C program that only writes 240 bytes and syncs them takes this much CPU, beyond its sleep:

| way | µs, two runs |
| --- | --- |
| Append to allocated room, as the audit does | 84, 137 |
| Overwrite in place | 62, 94 |
| Overwrite with `O_DIRECT` and `O_DSYNC` | 76, 95 |

The best of those is a tenth of the look-up by itself, and a file that is overwritten cannot be followed by a collector. We take the rest of the 330 µs to be the two wakes between threads, and caches that go cold meanwhile.
Syncing on the thread that has the sockets would save the wakes, and stop the node for as long as its disk takes. One record ahead of time for a client's next second would save the syncs, but a crash would lose what it read. Neither was built.

## Records that leave

A node's records go with its folder: when its disk is replaced, when it is retired, and when a recovery sets the folder aside. In all three cases `hexad audit` gave a shorter list and exited with 0, and `cluster retire` said that the folder could be deleted.
Now each node says when its records begin, and the command says since when its list is complete, unless `--since` is later. It names the retired nodes too. The exit status stays 0, since nothing would ever bring it back.
A first version printed that note even if a node could not be asked, which the test of a silent node caught. A time in which a node ran without the setting, between two with it, still goes unnoticed.

## Requests just after a start

The independent check found answers to `/admin/*`, `/tags` and `/prefixes` with no record, on a healthy disk: twice in 4,035, each in the first milliseconds after a restart. Once it was a `DELETE` of a tag.
A request got a record only if the hash's key had been read. These routes must work when the disk fails, so they did not wait for the key, and took "not yet" for "never". A refusal of `/metrics` went the same way.

Having them wait for the key would have left that branch, and the probes could not wait. But only a query's text needs the key. So now no handler runs without an open record, and the routes differ only in what follows if it cannot be written.
The price is that administration waits 10 s for each answer on a disk that hangs from the start, as it already did on one that hangs later. The test holds back the read of the key, and fails on the earlier build.

A node that waits to join or found a cluster has no audit yet. It answers only its probes and `POST /admin/init`, and neither that nor its 503s are recorded.

## Tried by hand

- On a full tmpfs, 20,000 refusals took 42 kB. Then 5,913 answers left, with 5,913 records, until the 32 MiB were used. The node then gave 503, and served again once there was room.
- In a rolling upgrade from 7c73128f the new nodes record. Until the upgrade, the command lists the node that it asks, names the others, and exits with 1.
- A restored cluster begins with no records, and has those of the restore and of its tokens.
