# Purge

## The problem

Terms were never removed, so a dropped donor's name stayed in the dictionary, its word file, the commit log and the log of slow queries.
A term is stored on one shard and may be used on any. Writers, loaders, queries and two caches hold ids without their text. Removing a term too early loses a live triple's text for good.

## Options

Only the last was built, so the others have no figures.

| option | why not, or why |
| --- | --- |
| Dump, and load into a new cluster | Safe, but it takes twice the machines, and a stop of all writes. |
| Stop writes while every replica works out its unused terms | Simple to fence, but writes stop for as long as a merge of everything, and replicas that judge differently diverge. |
| Count references | Every write pays, in clusters that never purge. |
| Keep the id under a hash of the text | No cache would go stale, but a name can be found from its hash. |
| Blank the text and keep the entry | The first plan. Each repair assumes that a term is listed under its hash, a confined loader could use the blank id, and a mistake would give a wrong answer. |
| **Remove the entry, by a commit** | What is left is an ordinary piece, which repairs, search, splits and backups need not know of. A missing term is an error. The id is not given out again, since the log has the counters. |

A replica rewrites the pieces as it applies that commit, so its queries wait meanwhile. Hiding the ids at once and rewriting later would avoid that, at the price of a filter in every reader of the dictionary.

## Why no live triple loses its text

1. **The term is unused up to some commit.** One replica of every shard scans its SPO, which has each quad once and never passes one on. Any stored insert counts as a use, visible or not. So a mistake in the check of tags, or in the merges before, leaves text behind and takes none.
2. **It is unused from there to the erasure.** The leader strikes out the ids that later commits have inserted. If it does not remember all of those, the shards scan their newer runs again.
3. **All replicas agree,** since the erasure is in their feeds, and one manifest makes it durable with its commit. A donor that has erased more is not used for a repair by buckets.
4. **No earlier snapshot is read.** The commit carries the floor and the tags, and the store refuses any other snapshot from then on.
5. **Nobody uses the id afterwards:**

| who may hold it | the fence |
| --- | --- |
| a write, or its node's or a relay's cache | The record and each cached id name the last erasure that they came after. The leader sends an older one back. |
| the leader's memory of new terms | It is emptied, and a new leader recalls no entry from before the erasure. |
| a load, a large update, a dump, a backup | Nothing is erased while one is open. |
| a confined load, which numbers its graph before it opens | It numbers it again afterwards. |
| a revert, or an update that has read | An erasure conflicts with all earlier reads. A large one may not have those rechecked. |
| an update's overlay | It is made again if an erasure came before its snapshot. |
| a query's cached constants | Each has the commit at which it was found. |
| a running query, which could get a second id for a term | A shard numbers terms only for an attempt that began after its last erasure. |
| a recovery that goes back to before the erasure | The erasure raises the horizon, and waits until the zones' bases have passed that. The first new commit counts as an erasure. |

That all text is gone is judged from the disks. Each node lists its folders, syncs them, and says what is left.

## Evidence

- The simulation runs purge after purge in the usual storm, while a few terms keep dying and returning in all four columns, beside loads, large updates, reverts and splits. It ends with a power cut, and decodes every file. A second scenario recovers one zone just after an erasure, in half of the seeds without its log.
- `crates/node/tests/replicas/purge.rs` stalls an update, a revert, a confined load and a query at each of their waits in turn, for a whole purge.
- `crates/store/tests/store/purge.rs` erases amid half-done merges, and beside one on another thread.

320 seeds of the storm passed, with 1,482 erasures seen amid writes, 104,000 updates, 18,000 reverts and 95,000 answers checked. So did 300 of the recovery. Then ten fences were taken out, one at a time:

| without | seeds of the storm that fail | stall tests that fail |
| --- | --- | --- |
| striking out what was just written | 3 of 40 | 0 |
| the leader's check of a write's erasure | 0 of the first 40, and 7 by seed 218 | 1, which was added for it |
| the stamp in the writers' cache | 19 of 40 | 2 |
| the stamp in the constants' cache | 20 of 40 | 2 |
| one id for a term in a query | 2 of 40 | 0 |
| the limit on a new leader's recall | 1 of 40 | 0 |
| the overlay's check, the confined load's, or the conflict with earlier reads | not run | 1 each |
| the ban on rechecking a large update's reads | not run | 0. In those tests the raised horizon probably refuses the recheck too. |

One run of real processes: three nodes of 128 MiB on two cores of a very busy machine, 1.1 million triples, of which 100,000 were dropped, with 125,000 terms.
The purge took 19 s, and no node passed 83 MiB. A client that kept writing the dropped subjects again, and reading them back, met no error in 638 requests. The slowest took 0.9 s.

## At 32 million triples

`scripts/purge-times` loads 24 and 8 million triples, drops the latter with their 1.36 million terms, and purges. Meanwhile a client writes dropped triples again, and reads them back.
Three nodes had all the data each, and shared two cores of a machine with a load of about 200. One run each, so the CPU seconds say more than the times. They include the client's requests.

| a batch is | memory | seconds | CPU seconds | the client's p99, and its slowest | largest node |
| --- | --- | --- | --- | --- | --- |
| a list of ids | 1 GiB | 61 | 68 | 0.15 and 1.0 s | 280 MiB |
| **a sparse bitmap** | 1 GiB | 34 | 46 | 0.31 and 1.0 s | 325 MiB |
| a list of ids | 128 MiB | 360 | 385 | 0.36 and 1.2 s | 44 MiB |
| **a sparse bitmap** | 128 MiB | 135 | 180 | 1.05 and 2.3 s | 42 MiB |

No request was refused, no answer was wrong, and the disks went from 2.2 to 1.6 GiB. The erasures now follow each other closely, so more of the client's requests meet one.

One list was one scan and one commit. But the terms of a release have neighbouring ids in each bucket, so a bitmap holds up to 64 times as many in the same memory.
It is erased by several commits, and before each the shards read only the runs that are new since the last. The argument above did not change.
Look-ups in the indexes would need no scan at all, but graphs have no index, and a hub's entries move between shards. That was not built.

## What went wrong on the way

- **Live terms were lost, and only the check with real processes saw it** (seed 111005). An erasure keeps merges off the dictionary by a flag, which a split's separation did not look at. It planned its merge with run numbers that the erasure then replaced, and removed runs that it had not read.
  One replica lost a tail of its buckets. The simulation cannot meet this, since it never runs two blocking steps at once. The separation now waits, a merge asserts that its inputs are what it planned, and `purge_beside_split.rs` reproduces it.
- The first version waited only for two zones' bases, and with one zone for none. In 3 of 120 seeds a zone that had lost its log could then not be recovered: one store's horizon was past another's end.
  It now waits for every member that answers. A replica of any other is copied, so that its old folder stays until the base has passed.
- A node that had lost its vote removed its log without syncing the folder, and a power cut brought the text back (2 of 300 seeds).
- A replica's folder stayed until the next start if its removal met a failed sync. That only cost disk before, but a purge waited for it for ever. Both removals are now tried again.

## What is left

- Each batch still costs a scan of every SPO, and has 8 million terms at most. Each of its commits rewrites whole pieces of the dictionary, while queries wait. In a shard of many GiB those have 256 MB, which has not been tried.
- Loads that always overlap hold it up for ever. It says so.
- A recovery cannot rebuild a lost piece from the log's terms if an erasure has changed that piece: the digest differs. It then needs another replica's buckets.
- A number or a date that has become a hub stays in the layout, without its triples.
