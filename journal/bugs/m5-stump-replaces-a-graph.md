# M5: a hundredth of a release replaced the whole graph

Status: fixed

Found by: a review of bca937f.

**How it showed.** A producer died between two statements, after 1,000 of 100,000 triples. `hexad load --replace` exited with 0, from the file and from the pipe, and 99,000 triples were gone.

**Cause.** [C2](c2-empty-replacement.md) and [the watch for writers](writer-that-cannot-be-seen.md) look only at the input, and this input is a valid document. Nothing compared it with the graph.

**Fix.** Without `--allow-shrink`, a release with under 90% of the graph's triples is refused, if the graph has over 1,000 (`load/src/shrink.rs`). Both numbers are exact.

*The release* counts as what the graph would hold: after `--lenient` has left statements out, and without repeats. The parser's count would let the same third of a release pass if it were named three times.
A staged load counts what its merges emit, and a small one makes a set of its quads.

*The graph* is counted by a query on a node (`CountTriples`). A write token can ask that only of the graph that it loads.

| other ways to count | why not |
| --- | --- |
| The stores' estimates | They include other graphs, and releases that are replaced but not yet merged away, so an honest release would be refused. |
| Pages from each shard, as a dump reads | A small load opens no load, so nothing would keep its snapshot or hold splits back. Queries already deal with both. |
| `/sparql` | It lacks the loader's failover, and its checks that the answer is from a node of the same history. |

**Writers.** The count is the last step before each try to commit. At the start it would save a refused load its sorting, but a pipe can stay open for hours, and a whole release may commit meanwhile.
A commit that has to wait counts again, since it often waits for just such a load.

It is not one atomic step with the commit. What is added to the graph from the count's snapshot to the commit is replaced unweighed, like any write before a replacement.
The log's check of read sets could close that gap for a small load. But it takes any write to the graph, and any load into any graph, for a conflict, so one steady writer would starve every whole release.
An exact check needs the log to know how many triples each commit adds to each graph, which an administrator's staged files do not say.

**Cost.** One `COUNT(*)` of the graph for each try, which `--allow-shrink` skips. On three nodes that shared four busy cores, in the build for tests, the whole command took 24 ms to refuse one triple for a graph of two million.
Replacing a graph of one triple beside it took 26 ms with the count and 27 ms without (medians of seven). No large cluster was measured.
A staged load that is refused leaves its new terms in the dictionary, as any aborted load does.

**What is left.** A release that lacks less than a tenth, or that has grown by as much as it lacks, still passes.

**Tests.** cut_short: `a_release_of_under_nine_tenths_replaces_nothing_unless_that_is_allowed` (both paths, repeats, `--lenient`, `--allow-empty`, and both limits to the triple) and
`a_release_is_compared_with_what_its_graph_has_grown_to_meanwhile`, which fail on bca937f; `a_writer_to_the_graph_does_not_keep_a_whole_release_from_replacing_it`.
releases: `a_write_token_is_enough_to_replace_one_graph` has the refusal for that role. The releases of that file and of the checker shrink on purpose, and now pass the flag.

**Attempts to break it.** On six processes, against 5,000 triples: 4,499 of them, that file named twice, 50 triples written 100 times, `--lenient` with 98% of the lines invalid, and an empty file with `--allow-empty`. All were refused, and 4,500 loaded. These files are small, so the staged path was only read. One relative is [now refused](emptied-by-accident.md), a `PUT` of no bytes. A part of a release still replaces a graph by `PUT` or by `CLEAR ; LOAD`, as the standards require.
