# Long answers across a network

**Problem.** On 39 machines, "all paths" was nine tenths of the slowest 1% of the main job. Of their 419 ms, 195 passed outside the server, while 17 MB of JSON went to the client, and 78 in calls for text.
Computing was the smaller part, and one machine had shown neither.

## To the client

The server could compress with gzip, but the benchmark never asked for that. It now has `--compressed`, and decompresses within the measured time. The server also speaks zstd.

| one answer of 40.5 MB | MB | speed |
| --- | --- | --- |
| gzip, as the server does it | 3.09 | about 1 GB/s, [by an earlier run](result-writers.md) |
| zstd's own tool, at a fast level | 3.14 | 2.1 to 2.6 GB/s, and 8.5 to read |

On those machines the main job's p99 was 173 ms with zstd. It was 219 without on an earlier build, and 299 on the same one while [star files](star-files.md) were being written. So there is no clean pair of runs.
**The gain is the client's choice,** and a run with `--compressed` must say so. It stays off by default.

## From the shards

| change | why | gain |
| --- | --- | --- |
| A reply of many terms [leaves out their shared starts](../crates/exec/src/worker/packed.rs). | 100,000 IRIs are 4.5 MB, and a shard's mostly share a namespace. | Under a quarter of the text in its unit test. Not timed. |
| From 8 shards on, [the first four pieces are asked for at once](../crates/exec/src/engine/ahead.rs). | The first was fetched alone, and on two cores only one more was ever ahead, though a piece mostly waits. | Two or three round trips become one, by reading. Not timed. |

LZ4 would do the first in one call, but takes an estimated 60 ns a term against 20.

## Writing while sending

On 99 real machines "all paths" was two thirds of the slowest 1%, and its entry node took 35 to 100 ms between the last row and the status line. A fifth of that node's CPU cleared fresh pages, for 17 MB of text that then only waited for the network.

So a large batch now [waits in the spool as rows](../crates/server/src/results/unwritten.rs), with its terms escaped and its length counted, and becomes text a chunk at a time as it is sent. The status line still waits until nothing can fail.
The spool reserves as much as for the text, so an answer goes to the disk when it did. Those parts, and compressed answers, are written at once as before.

| 99 local nodes, 64 queries each way in turn, a client that reads 170 MB/s | before | now |
| --- | --- | --- |
| the status line: median; mean, ms | 75; 87 | 68; 73 |
| the last byte | 176; 198 | 169; 184 |
| the entry nodes' CPU, with their idle work, ms | 45 | 38 |

Cutting the requests for text by the fullest shard, and not by the mean, gave 70; 74 and was not kept. Those nodes had one thread each, so two cores might gain from it.
**What is left is the 100 ms of sending,** which only compression shortens, or a status line that does not wait.

## Not built

- **Sending before the answer is whole.** The status line must wait until no shard can fail. After that only the writing is left, which [now overlaps the sending](#writing-while-sending).
- **Bringing the text with the rows.** It saves the one trip that is left, but sends the same bytes unreserved and through the heads.
- **One fetch for the whole answer,** so that each term is asked for once. Each piece of 65,536 rows still asks for the 1,300 compounds again, which is a few percent of the bytes and a third of the calls.

The target of 25 ms of CPU on two shards was not worked on, and is still missed.
