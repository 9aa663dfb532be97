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

**The gap, and how it was closed.** At first the count was not atomic with the commit. With a proxy that loads 2,000 triples into a graph of 900 while the count's answer is on its way, ten triples replaced all 2,900.
Now the commit carries a `SizeBound`: the count, a commit from before it, and the most triples that the release may replace. The leader adds up what may have gone into the graph since (`sequencer/growth.rs`).
If that could pass the bound, the loader counts again, and is refused or tries again. So a doubt costs a count, and only an exact count refuses.

| other conditions | why not |
| --- | --- |
| A read set of the graph | Any write to it, and any load into any graph, is a conflict. One steady writer would starve every release. |
| The size of each graph in the log's state | The log does not know which inserts are repeats, and there is no bound on the number of graphs. |
| A tally in each open load, replicated | Every write's entry would carry counts, and a small load opens nothing. |
| The leader's window of quads alone | A count takes 18 s at 40 billion triples, and the window holds a few seconds of the main job. It would fail every time. |
| Counts for each hash of a graph's name | A graph that shares its hash with a busy one would starve for ever. |

So the leader keeps 4,096 counts, and starts a tally for a graph when it first has to refuse. Nothing is replicated: a new leader doubts once. A staged load's commit says how many quads it has, and their graph if there is only one, so loads of other graphs are in nobody's way.

Format 13 has no such record. There a guarded load is always staged, and uses the restore's condition, that nothing at all was inserted since the count. That is safe and can starve, so after 20 tries it says to upgrade.
A release at the very limit can also be held up, by a writer that keeps deleting and inserting, since deletes are not subtracted.

**Cost.** One `COUNT(*)` of the graph for each try, which `--allow-shrink` skips. On three nodes that shared four busy cores, in the build for tests, the whole command took 24 ms to refuse one triple for a graph of two million.
Replacing a graph of one triple beside it took 26 ms with the count and 27 ms without (medians of seven). No large cluster was measured.
A staged load that is refused leaves its new terms in the dictionary, as any aborted load does.

**What is left.** A release that lacks less than a tenth, or that has grown by as much as it lacks, still passes.

**Tests.** cut_short: `a_release_of_under_nine_tenths_replaces_nothing_unless_that_is_allowed` (both paths, repeats, `--lenient`, `--allow-empty`, and both limits to the triple) and
`a_release_is_compared_with_what_its_graph_has_grown_to_meanwhile`, which fail on bca937f; `a_writer_to_the_graph_does_not_keep_a_whole_release_from_replacing_it`.
`a_graph_that_grows_between_its_count_and_the_commit_is_counted_again` and `small_writes_and_loads_of_other_graphs_after_every_count_hold_up_no_release` put writes into the gap, on both paths.
releases: `a_write_token_is_enough_to_replace_one_graph` has the refusal for that role. The releases of that file and of the checker shrink on purpose, and now pass the flag.

**Attempts to break it.** On six processes, against 5,000 triples: 4,499 of them, that file named twice, 50 triples written 100 times, `--lenient` with 98% of the lines invalid, and an empty file with `--allow-empty`. All were refused, and 4,500 loaded. These files are small, so the staged path was only read. One relative is [now refused](emptied-by-accident.md), a `PUT` of no bytes. A part of a release still replaces a graph by `PUT` or by `CLEAR ; LOAD`, as the standards require.
