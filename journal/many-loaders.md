# Hundreds of loaders

## The problem

399 loaders took 22 minutes for 40 billion triples on 399 machines, and made 560,000 commits. Numbering terms took 6.5 minutes on machines that were 70% idle, the commit step up to 9.5, and one loader gave up on one time-out.
`scripts/many-loaders` shows the worst of it on one machine. Nothing here has been run at full size again.

## Why the commit step was slow

I first suspected its round trips: 399 questions, two shards at a time. That is seconds. But a commit also waits while any replica has over 32 runs in a list, and each loader adds one to every list.
So the last loader waits until one thread has merged nearly the whole shard. A model of the store's policy, given 399 equal runs, counts how often each entry is rewritten:

| runs allowed | loads let in at a time | passes before the last commit | in all |
| --- | --- | --- | --- |
| 32 | 1 | 2.06 | 3.27 |
| 32 | 16 | 0.96 | 2.25 |
| 128 | 1 | 0.92 | 2.25 |
| all | | 0 | 2.25 |

One pass over nine loads of 750,000 triples took a node 5.1 s of CPU on a busy machine, or 0.75 µs a triple. A shard had 300 million. That is 3.6 to 7.7 minutes of waiting, which fits; it is an estimate, not an observation.

The limit is there for queries. So a node that none has read for 30 s now takes up to 400 runs, if its memory would hold a scan of them. The merges still have to be done, and queries that come right after such a load are slow until then.
Beside the main job nothing has changed. A middling limit would gain nothing, as the third row shows.

## The log's entries

| for 399 loaders, 133 shards and ten minutes, by counting | before | now |
| --- | --- | --- |
| heartbeats | 480,000 | 120 |
| terms | 159,000 | at most 32,000 |
| for each file that a confined loader sends to a replica | 1 to 3 | none |

**Heartbeats** are noted by the leader alone. The other voters do not know of them, so the leader turns an expiry into aborts by name. A new leader already waited a whole time-out.
Beating less often would have kept the cost linear in loaders, and made a short `load_timeout` unsafe. In the simulation, over 500 heartbeats of confined loads come with under 40 entries, ten of them aborts; each used to make two.

**Waves.** I first planned a record that lists one step for each shard. But a range of neighbouring shards is itself a range of buckets, so the old steps for starting and reserving serve as they are, and the log's state has no new field. Only the adoption is new.
Its files are judged together, since two adoptions that each leave two zones whole may not do so both. Format 13 is the case of one shard in each wave, so the loader has one path.

One wave for everybody would be fewest, but loaders that are at a shard together [waste ids](loads-without-turns.md). So a load has a wave for every four open loads, and at most 32.
At full size 15 loaders are then at a shard at once, where there were 6. That should about double the waste, and was not measured.

## Round trips in sequence

Look-ups now overlap: there are up to 64 workers, of which only `--threads` compute at a time. Files are sent while the next are built, and each loader starts at another shard; before, all went through the shards in step.
Replicas are asked what they hold all at once. A try that must wait no longer fetches the layout. These were not measured apart:

| 24 loaders of 20,000 triples, 24 nodes, four busy cores, one run each | before | with waves, heartbeats and overlaps |
| --- | --- | --- |
| commits | 1,101 | 160 |
| median terms and index steps, s | 7.0, 2.7 | 4.2, 0.6 |
| CPU of nodes and loaders, s | 30, 11 | 18, 8 |

## Small parts on many nodes

399 loaders of 20,000 triples would stage 1.1 million files of 150 triples. No protocol syncs those on one disk in a minute. As writes they are 8 million triples at about 27 µs.
So the size up to which a load is one write now grows with the cluster, by 80 triples a node, as far as the log's memory allows.

The leader remembers the new terms of only about four such writes, and sends back whoever looked up before those. So they take turns, which the leader hands out. A turn is only a saving: it lapses after 3 s.

| 399 nodes of 256 MiB on 32 cores and one disk, one run each | 6b40646 | after |
| --- | --- | --- |
| 399 loaders of 20,000, now written | none committed in 70 s; 23,340 commits | **all in 38.9 s**, with an exact count; 640 commits |
| 100 loaders of 40,000, still staged | none in 60 s; 48,594 commits | 16 in 60 s; 429 commits |

The first row had to wait for its host's cores on both sides. It shows the choice of path, and says nothing of staging. The second does, and staging small files stays slow: 38,000 took 42 s.
Reading then showed that every upload synced each folder up to the root, about ten syncs a file. Now only the first of a folder does.

## Patience

A loader used to give every failure 30 s, which is two time-outs of a look-up. It now pings the members when it is held up. If some are silent, or the failure is one of slowness, it goes on until `dead_after` and a minute have passed, and says why.
Pings during a request back off, and are given twice as long as the slowest answer so far.

My first version called that roll on any failure. In the run above, 399 loaders that were only queueing each pinged 399 nodes, and 173 named nodes as silent that were not. A 429 now needs no roll call.

## Memory

A thread held all the distinct terms of a 256th of the buckets. Cutting by hash until the pieces fit would have lost the order of the text, on which the dictionary's compression rests. So it is an external merge sort, for every size, since the look-ups need pieces anyway.
A plain merge holds one term of each input, which may be 2 MiB. So the order is by 256 bytes and then by hash, and the rest is read when the term is taken.

With `--memory 256MiB` on three cores, once each, the loader peaked at 150 MiB for 3 million triples, 176 MiB for 40 million, and 131 MiB for 1.7 GB of distinct literals.

What still grows: the index of the temporary files, and 24 bytes for each new term of one bucket in the store's writer.

## Small loads on a busy machine

Four loads of 5,000 items once took 31 to 66 s. The loader ran at a niceness of 10. Beside eight spinning processes on its core, a load with 60 ms of CPU took 4.6 s, which is the 75th that the kernel's weights give; at the spinners' own priority it took 0.8 s.
Half a second of CPU would thus explain those times. So would waiting for that run's faults, which a loader did not mention then. It now gives way only after a second of CPU. The nodes' part stays at a low priority.

The thread that watches the CPU time was first started before SIGHUP was blocked. It swallowed the signal, and under `nohup` a stream whose producer had died was committed. `under_nohup_a_stream_is_whole_only_if_it_has_outlived_the_hangup` caught that.

## What remains

- A look-up probes each of up to 32 loaded dictionaries, which have no Bloom filters, and among rivals every new term is looked up twice. I expect that to be most of the terms step now.
- Merging the lists of a shard on several cores while no query runs.
- One file for a small load's six runs.
- Round trips were counted by reading. The simulation's loader is a stand-in, and takes the same steps of the log but not the same calls.
