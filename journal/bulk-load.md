# Bulk loads: the client builds the files

A load must be all or nothing, go into a live store, run from many machines at once, and reach 1.5 million
triples/s with three copies on 16 cores. The nodes that receive it may have 128 MiB each.

Every figure here is from a 32-core machine that was shared with compilers (load average 50 to 230), so wall
times vary twofold between runs and CPU seconds are the better guide. [runs/scale.md](runs/scale.md) has loads
on 40 machines.

## Who sorts

The starting design had each replica stage and sort its own quads. On paper:

| | sorts and encodings for each triple | memory for sorting | taken from queries |
| --- | --- | --- | --- |
| every replica sorts | 18 | a share of 128 MiB | all of it |
| one replica sorts, the others copy | 6 | the same | all of it, on one node in three |
| **the client sorts** | 6 | the client's | writing and checking bytes |

Only the last was built. It also made the node's part small enough to trust: a node stores bytes, checks their
checksums, and hard-links them when the log says so. The price is that the client must be the same version as
the nodes, must reach every node, and is trusted with what is in the files, so loading needs the admin role. [Confined loads](replacing-graphs.md) later lifted that for one graph.

```sh
hexad generate --triples 30M | zstd -1 > g.nt.zst
hexad cluster up --dir c && hexad load --threads 16 g.nt.zst
```

took 5.2 s and 4.8 s (5.8 and 6.2 million triples/s) when the machine was at its quietest, and 8.8 to 13.4 s when
it was busy. In the first of these the client used 51 CPU seconds and all six nodes together 4.4. The files are
17.7 bytes a triple. Temporary files peak at 50 bytes a triple. With `--memory 128MiB` the process peaked at
113 MiB; before 48 MiB were set aside for the program itself it had peaked at 175 MiB.

## One term, one id, without stopping writers

A loader needs seconds to look its terms up and build a dictionary. Meanwhile live writers and other loaders
meet the same new terms.

- *Send the terms through the log.* Correct for free, but 2 billion triples have some 340 million terms.
- *Stop writers from numbering terms in the shard meanwhile.* Nearly every write has a new term in some locked
  shard, so writes would stall for the whole step.
- *Commit only if nobody raced, else repeat.* Under steady writes it never commits.
- **Let the race happen, and let the first entry win.** A staged dictionary may repeat a term. The store answers
  with the older entry, on every replica alike, and the loader's id for it is never used. The log's counters at
  the lock, the reservation and the adoption say exactly which ids went to writers in between, so the loader
  fetches only those, and corrects itself before it sorts a quad.

Loaders at first did exclude each other ([no longer](loads-without-turns.md)), a shard at a time and in random order. Otherwise 40 loaders of one graph would
each reserve ids for the same popular terms, and the gaps would widen every column of every index. The lock is
for each shard because one lock for the store would put 40 machines' term steps end to end. For the same reason
an adoption voids writers' lookups only in its own buckets.

The race test (three loaders and three writers on the same 40,000 subjects and values) was checked by planting
bugs. Ignoring lost races loses 1,383 of its 40,000 rows. Not voiding lookups failed it in three runs of three.

## Parsing

The first version (188678b) gave every line to the library and looked each term up in a `hashbrown` table. We
expected the parser to be the cost. A profile showed as much in the table: four cache misses in a row for each
term. f12d194 changed both. Terms are looked up 256 at a time, after a pass without branches that touches their
slots and texts. Lines that are certainly valid and have no escapes are cut without the library, which still
judges every other line; a test compares the two on every line that is one edit away from a plain one.

| the load above, three runs each, alternating | client's user CPU, s | wall, s |
| --- | --- | --- |
| f12d194 reverted | 108, 91, 100 | 15.4, 16.7, 10.7 |
| with it | 58, 48, 55 | 8.8, 13.4, 12.9 |

What is left is spread out: merging 16%, fresh pages from the kernel 9%, sorting 9%, IRIs 6%, the table 6%.

A larger pipe buffer for `generate | load` was tried and dropped: 19.0, 8.9 and 12.1 s, against 14.0, 10.6 and
10.6 s without it.

## Winning back 13%

On 16 cores, a load had become 13% slower than at 7d9844f. Three things had changed: mimalloc gave way to jemalloc, chunks became a fifth
smaller to keep to `--memory`, and the store's encoder was rewritten. I suspected the allocator, and could not show it. These are
50 million triples from 32 gzip files, with `--threads 6 --memory 800MiB`, on one VM of 6 cores with six nodes, in turn:

| f6f012b, with `_RJEM_MALLOC_CONF` | wall, s |
| --- | --- |
| as it is | 23.7, 19.7, 21.1 |
| `thp:always` | 22.5, 19.7, 20.6 |
| `oversize_threshold:0,dirty_decay_ms:-1` | 20.3, 19.3, 21.3 |

So I left the cause unknown, and took what a profile offered (7d40e4a). With its default features off, `flate2` did not look for the
processor's instructions, and computed checksums with tables. Sorted keys were turned into ids one cache miss at a time. The tree of losers
read its winner's key again at every level.

| two series of three, in turn | f6f012b | after |
| --- | --- | --- |
| the step that sorts, s | 5.4, 5.9, 6.5; 6.4, 6.3, 5.3 | 4.3, 4.2, 4.3; 4.5, 4.4, 4.2 |
| the client's user CPU, s | 95, 108, 113; 116, 114, 96 | 100, 90, 98; 100, 99, 100 |
| wall, s | 20.7, 24.3, 24.7; 24.6, 24.3, 20.4 | 21.9, 20.0, 21.0; 24.3, 21.1, 21.7 |

That is about a tenth, though only the sorting is clear of the noise. Each series had one loser in it too. Checking an IRI four bytes at a
time took 7.4% of the profile, against 5.0%. Merging and encoding a run on two threads (8ee5111, removed in e8eff21) was for
clusters with fewer runs than cores; with 6 runs on 8 cores that step took 5.9, 6.2 and 6.2 s, against 5.8, 5.8 and 6.1.

## Hubs

The client counts objects as it parses, and declares those with a 4,096th of the store's quads before it sorts,
so that their entries never have to be moved. The first rule compared with the load's own size. That would let a
small daily load make permanent hubs of objects that are rare in a large store, so the store's size now counts.

## What went wrong

- **A cut-off RDF/XML file parsed as a whole one**, because the library does not check for open elements at the
  end. Found by reading its source while writing the test for bad input. Half a file would have been committed.
  The parser is now given one more closing tag, and its complaint says whether anything was open.
- **A replica that refused one request was skipped for ten seconds**, and then had to copy its whole shard. Only
  a *slow* failure is now held against a node; a quick one costs nothing to try again.
- **Small files cost more than their bytes.** Eight loaders with 2.5 million triples each, into 333 shards on 60
  nodes of 128 MiB that shared one disk, took 92 s for 56,000 synced uploads. The count was exact, no node's
  anonymous memory was seen above 56 MiB, and two replicas that missed a file copied their shards by themselves.

## Dumps and backups

A backup is N-Quads, not store files. Files would restore faster, but only together with the log's counters and
hubs, and they would have to be cut again for a cluster of another size. Text needs none of that and outlives
the format: 30 million quads went to an S3 server (moto) as 283 MiB in 18.5 s, and came back on nine nodes in
place of six in 9.1 s, with the same sum of line checksums.

A dump must read one snapshot for longer than any query may. In place of a new kind of lease, it opens a load
and never commits it. Replicas keep the versions from the oldest open load on, shards do not split, and a dead
client expires, all by rules that loads needed anyway. Without the first of those rules, the slow-dump test
fails with "commit 18 is outside the history of shard 0000-2048". The price is that a dump needs a working log
and the admin role, and that a very long one delays splits.
