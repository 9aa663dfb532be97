# Backups by files

## The problem

A backup in N-Quads passes through one client, at 3.6 million quads a second: three hours for 40 billion. Every later backup costs the same again, a restore is a whole load, and tokens are left behind.

## The backup

One replica of each shard uploads its checkpoint, cut into chunks of 2 MiB that are named by their SHA-256. A manifest, written last, makes them a backup.

- **One commit without stopping anybody.** The backup opens a load, whose id is a commit. While that is open no shard splits and no merge forgets the commit, so any later checkpoint of any replica can be read as of it.
- **Names by content** make a backup incremental, resumable and safe beside another, all at once: a name has one right content, so a late or repeated upload harms nothing. The N-Quads form needs claims and conditional writes for less.
- **Replicas' files differ,** since each flushes and merges by itself. So the replica that wrote a shard last time is asked first.
- **A chunk that is there is read back,** and not trusted by its name. Otherwise one damaged chunk would spoil every later backup too, unseen until the restore. The price is that a later backup saves writes and room, but not reads.
- **Chunks, and not whole files with multipart uploads.** A piece may have 256 MB, and a node 128 MiB. A chunk is one request, which is repeated as a whole, and leaves no unfinished upload to pay for.

## The restore

| option | why not |
| --- | --- |
| Put the files in place as they are. | They carry the old cluster's commits, lineage and shard bounds, and versions after the backup's commit. The target would need the same shards, and a way around the log. |
| Turn them into N-Quads on the client, and load those. | It is as slow as a load. It stays as `--on-client`, for a cluster that has numbered terms already or cannot reach the place. |
| **Each replica downloads the shards that overlap its own, and writes their snapshot as a load's files, with the same ids.** | Chosen. Every ordering is read in its own order, so nothing is sorted. To the log it is an ordinary load, so zones, missed loads and recoveries need nothing new. |

Ids are reserved only when every chunk has been checked and all six orderings have the manifest's count. So a restore that finds damage leaves the cluster as new as it was.

### One large shard

A billion triples in one shard were not restored in seven minutes. Each of the seven lists was one piece of work, and the dictionary looked every term up again, to drop the second ids that racing loads leave.

| option | |
| --- | --- |
| A thread for each list, four at once. | 40 million triples took 30 s on three busy cores. The longest list sets the time, however many cores there are. |
| Adopt a piece as it is if all of it is visible. | Nearly free after a bulk load. But in a live store a young run overlaps every piece, so only a benchmark would gain. Not built. |
| **Cut each list into ranges of about one file.** | Chosen. The cuts come from the backup's own directories, so replicas with any number of threads write the same files. |

- The dictionary is **merged** by the store's own code, which keeps a term's first id first without any look-up. It arrives as one run, where it used to keep all of the backup's.
- A node has a background thread for every two cores, and at least the four that it had.
- **Three lists lie on the disk at once,** one of them downloading, in place of the whole shard.

These were measured only together: 50 million triples take 2.6 s on 32 quiet cores, and [a billion 60 s](runs/one-billion.md). That is as long as their backup, which does little but write the same 21 GB, so the disk is probably the limit now.

## Figures

`scripts/bulk-times HEXAD backups N`: one replica on eight nodes, to a folder on the same disk. Three cores of a busy machine, once each, before lists were cut, with all files in the page cache.

| triples | load | backup | again, after one write | restore |
| --- | --- | --- | --- | --- |
| 20 million, 429 MiB | 16 s | 0.8 s | 0.4 s, 13 KiB | 3.7 s |
| 60 million, 1.3 GiB | 72 s | 2.5 s | 1.0 s, 13 KiB | 14 s |

[A billion](runs/one-billion.md) take a minute each way. At 22 GB the disk will count too: a backup reads and writes them once,
and a restore reads them once and writes them twice, since it keeps a list's download until it has made the new files.
