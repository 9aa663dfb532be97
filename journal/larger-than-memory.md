# A shard that is larger than memory

**Problem.** Three nodes of 300 million triples each, with memory and page cache held to a quarter of that, served 119
queries/s on 12 cores. Half of the CPU was in the kernel, and a machine read up to 250 MB/s. A node of 512 MiB has a block
cache of about 80 MB, so nearly every block that a chain seeks is a miss, even when the kernel has it.

I worked on one such node: 4 cores of a VM, a control group of 1,725 MB, and
`hexad bench --triples 300M --rate 40 --duration 35 --warm-up 25`, with all 50,000 triples/s of the writes. The page cache was
dropped before each run. The store grew by 3 million triples with each, and the VM's speed drifted, so the first build ran again last.

| in this order | p50 ms | p99 ms | busy cores | disk, MB/s | switches of thread a second |
| --- | --- | --- | --- | --- | --- |
| f6f012b | 43 | 1,808 | 3.0 | 66 | 44,000 |
| no read-ahead (b02e5c6) | 159 | 8,200 | 3.3 | 25 | 41,000 |
| the same again | 289 | 35 failed | 3.7 | 43 | 49,000 |
| and most blocks pass the cache by (86eaa99 to bb110f1) | **5.9** | **305** | **2.1** | 31 | 8,500 |
| the same with a budget of 1,280 MiB | 5.7 | 325 | 2.1 | 73 | 15,000 |
| f6f012b | 827 | 132 failed | 3.6 | 127 | 51,000 |

## The wrong guess: read-ahead

The disks had 8 MiB of read-ahead, and two neighbouring blocks were enough to start it. I was sure that this was the cause. Turning
it off (`POSIX_FADV_RANDOM`) cut the bytes read to less than half, and gained no time at all. It stays off, because a slower disk
would feel those bytes. Merges, scrubs and long scans now ask for a chapter ahead by themselves.

## The cause: our own cache

The profile had no single peak, but its small ones had one source. Of all four cores, 5% went to decoding *directory* pages, 5% to
the cache's lock, queue and eviction, and more in the kernel to threads that slept on that lock. A chain sweeps more blocks than the
cache holds. CLOCK kept every one, so it threw each out before its next use, and the directories with them; and a directory
takes all of its blocks along. Each miss also wrote into cold memory and freed other cold memory.

| option | | |
| --- | --- | --- |
| **a full cache keeps one block in eight** | No history to store. A block that passes by takes no lock, and its buffer is reused while the processor still has it. | built |
| **neighbouring misses in one `preadv`** | One system call and one request to the device for up to 16 blocks. | built, and not measured apart |
| a larger budget within the same limit | No gain on one node, and a loss on three: 70 queries/s against 119, though on a store that had grown meanwhile. Probably both caches hold the same hot blocks, so the pair holds less. | measured |
| lend the idle pools to the cache | Freeing scattered blocks of 3 kB returns few pages, so resident memory could pass the budget when queries want theirs back. | not built |
| map the files | [Measured before](index-format.md#a-cache-or-mapped-files): faster when most reads miss, but a bad sector kills the node. | not built |

Decoding directories fell from 5 or 6% to 0.9%. My first plan for "full" was "the reservation is refused". On paper that fails: the blocks
that pass by are counted too, so each kept block evicts for them, and the room that they leave lets the next sixteen in. The cache now
counts as full from fifteen sixteenths on.

## On three nodes

[runs/scale.md](runs/scale.md#three-nodes-with-more-data-than-memory) has the runs. My first, at 200 queries/s, was *worse* than
before: 17,007 of 35,690 queries were refused, and a search then found 94/s. The machines were slow, but that was not all.
Three loaders had left three full-sized runs in each ordering, and merges had just been
[taught to rest](ageing.md#merges-that-rest). My single node had been loaded in one piece, and could not show that.

What remains is still the kernel: nearly half of the busy time, for copying blocks out of the page cache and for requests of 4 kB to
the device. A chain's sparse seeks take a block of 3 kB for ten entries. And a thread that waits for the disk runs no other query,
which will matter on disks slower than these.

## One cache: mapped files again

A miss allocates, calls the kernel, copies and checksums 3 kB, so I built mapped files once more, in two ways (4f01634, removed in 553102d), and
[replayed one node's calls](columnar-scans.md#how-i-measured) against each. The store had 480 MB and the node a budget of 200 MiB, so that 2.2 million
block reads missed its cache. The operating system had all files in memory. I could not limit its page cache, so **nothing here waited for a disk**.

| | reads, against the store before these changes | why not |
| --- | --- | --- |
| **reading into our cache** | 1.04 times as fast | kept |
| mapped; copied and checked at every miss | 1.6 | A page fault cannot be started without waiting, so a group of 16 cold blocks is read one by one, on a thread that keeps its core. A bad sector needs a handler for SIGBUS. |
| mapped; checked once, then read in place | 2.7 | The same, and bytes that change after their check are served: when a file is overwritten, or a page is evicted and comes back damaged. |

The third breaks the promise that a node serves nothing from a corrupt file, so it only shows the most that could be gained. The second keeps that
promise. But its gain is from the case that I could measure, and its losses are in the case that matters, where the kernel evicts and reads
all the time. It should be tried again on a machine whose memory can be limited.

A pool of reused buffers was not built, because the profile leaves it little. Of the reads' 40,000 samples, the kernel took over 21,000 to find and copy pages, checksums
2,800, and clearing new buffers 950. Checksums now use the processor's widest instructions. With that, and with all runs in the new format,
the first row is 1.17. **The target of twice the highest rate is not met by the store.**

## Lending, filters and small pieces

Two nodes with 100 million triples, 1 GB each, served one chain at a time. The builds ran side by side on a busy machine, once. **The operating system had all files in memory,** since I could not limit its page cache.

| CPU for a query, ms | gene to trials | gene to disease | evidence count | all paths |
| --- | --- | --- | --- | --- |
| 512 MiB | 19.0 | 11.9 | 15.7 | 119 |
| the same, and the cache borrows | 13.4 | 8.5 | 14.7 | 110 |
| 128 MiB, before [classes were cached](chains.md) | 67 | 22 | 48 | 248 |
| the same, after | 60 | 21 | 34 | 267 |
| that, over the cost with 4 GiB | 4.2 | 2.9 | 3.6 | 5.2 |

**So the target of twice the cached CPU is missed,** even before any read waits for a disk.

- **The cache borrows a third of what the other pools leave unused.** That about doubles it at 512 MiB, where the larger node's peak went from 208 MB to 288. Whoever takes memory back has the cache evict on the spot, so no other pool ever gets less.
  A third, because evicting returns fewer pages than bytes, and because the allocator turns slow at 70% of the budget. A smaller node does not lend. If one limit covers the page cache too, the loan comes out of that, and the first table says to expect no gain.
- **Bloom filters are [made again](../crates/store/src/refilter.rs) after a start,** from the young runs. Storing them would add to every flush and merge. A look-up of an absent key in five runs reads one block again, and not five. Its gain in CPU was not measured.
- **Checksums of smaller pieces were not built.** At 128 MiB, copying, clearing and checking the bytes are 21% of the CPU, and finding the pages and calling the kernel about as much. A seek would need the block's head and then a piece, so two calls to save part of the first share.

## With adjacency lists

I hoped that [lists](adjacency-lists.md) of the hottest predicates would spare a small cache most of its misses. One node with 1 GB of data, in the operating system's memory; one pass on a busy machine.

| CPU for a query, ms | gene to trials | gene to disease | evidence count | all paths | compound star | lookup |
| --- | --- | --- | --- | --- | --- | --- |
| 3 GiB | 8.9 | 4.4 | 5.9 | 48 | 1.08 | 0.91 |
| 128 MiB, lists off | 39 | 17 | 28 | 220 | 1.34 | 1.19 |
| 128 MiB | 40 | 17 | 29 | 209 | 1.20 | 0.93 |
| that, over the first row | 4.4 | 3.8 | 4.9 | 4.4 | 1.1 | 1.0 |

They change nothing, since those of the large hops do not fit in a third of that cache. **Short queries meet the target of twice, and chains still miss it.**
