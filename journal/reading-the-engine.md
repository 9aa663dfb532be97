# What reading the engine found

The differential tests compare answers on small graphs that hold still, and the simulation runs on one thread. So we
read `exec` from top to bottom, asking only what those two cannot see. Each suspicion was made a failing test before it
was fixed. Peaks are `VmHWM` of a node with a budget of 128 MiB, from `cargo test --workspace --test hostile_queries`.

| bug | why it was there | why no test saw it |
| --- | --- | --- |
| `GROUP_CONCAT` over 500 groups peaked at 498 MiB. | Memory was reserved before each batch, from the batch's size. But a row carries a count, and one row of a few bytes can add megabytes. | The test of huge strings had one group, which the limit on one string stopped. |
| 4,096 computed sort keys of 32,700 bytes peaked at 284 MiB. | The reservation was raised for one large key, or after a fetch of terms. These were each just too small, and fetched nothing. | Our first test passed too: a scan starts with a batch of 512 rows, which was refused in time. It took a subquery to hand over 4,096 at once. |
| A streaming client that stopped reading stopped every other long query on its node. | The entry node kept its turn for long tasks while it waited for the client, as did a `SERVICE` call. A node with two threads has one turn. | The stalled query has to be long already, and so has its victim. |
| A term could get two ids in one query, so that `DISTINCT` would keep it twice. | One call read the dictionary, a write added the term, a second call gave out the stored id, and the first then made up a temporary one. | It needs two threads and a write within one look-up. |
| `VALUES (?s ?k) { (:a 1) (:a 2) } { ?s :name ?n BIND(UUID() AS ?u) }` gave two UUIDs for one solution. `ORDER BY RAND()` kept equal rows together. | Rows were passed into a nested pattern wherever scoping allowed, and rows with a count got one sort key. | No two engines draw the same values. |
| A pattern that draws at random, or a `LIMIT` subquery, could give one solution to some rows and another to the rest. | If only some rows bound the join's variable, the pattern was evaluated once for them and again for the others. Our first fix looked only at the top of the pattern, and missed a draw under its `OPTIONAL`. | The same. |

The first two have one lesson: reserve by what has been produced, not by what came in.

For the two ids we also thought of retrying a look-up whose snapshot is older than one already used. Under steady writes
nearly every pair of overlapping calls would retry, so an attempt's calls on one node simply take turns. We did not
measure either.

## A second read, after the work on a thousand nodes

A reader who had written none of it followed one query and one write through the code, and then the server, the
loader and the command line. It found no wrong answer. What it found had come of several changes made side by side.

| found | now |
| --- | --- |
| Three ways to take a machine's name from an address, and many to list a shard's serving nodes or a node's zone. | Methods of `Member`, `Shard` and `Placement`. |
| The same moving average in admission, hedging, health and the fair queue. | `MovingAverage`. |
| A write's placeholders were replaced by like loops in `node` and in `log`. | `map_ids`. |
| "Cells" meant both groups of shards and the ids that a row takes. | Only the first. |
| A head checked its own shard's index in a message, but not its tasks'. | It checks all. |
| `LOAD` and `SERVICE` each parsed their allowed places, and dropped a misspelt one without a word. | One type, which refuses it when the node starts. |
| The README's first command failed, once the checker had become a second program. The demo's test calls the binary, not `cargo run`. | `default-run`, and CI uses `cargo run`. |

Groups and cells look like one idea written twice, and we kept both. A group must be a range of buckets that stays put,
for a relay follows a range and a cache must stay warm. A cell must follow one attempt's replicas, which may be in several
zones, and avoid a suspect at once. One type for both would have needed a switch for each difference.

## The store, the loader, the runtime, the benchmark and the tests

Another reader who had written none of it read every line of `model`, `runtime`, `store`, `load`, `bench` and `tests`. It looked hardest at
the codecs' edge values, the order of syncs, and the rules by which a merge drops versions, and found no way to lose a write or give a
wrong answer. What it found was memory, and always the same mistake: a bound in blocks, terms or connections, where one in bytes was needed.

Peaks are `VmHWM` in MiB, which includes the program's code, of one node with a budget of 128 MiB: single runs of a
development build on a shared machine. The literals were random, and were put in by `hexad load`, which had no limit on a term below 64 MiB.

| found | why it was there | before | after |
| --- | --- | --- | --- |
| A dump of 200 literals of 1 MiB | A node looked at the size of its reply after every 64 terms. | 224 | 93 |
| 16 queries at once over 80 literals of 2.5 MiB, on six nodes | A sweep reads 16 blocks ahead, whatever their size. And a term was decoded into room for eight times its codes. | 384 | 115 |
| Merging two loads of 24 literals of 8 MiB | A merge held the next block of every input, and several copies of the term that it wrote. | 184 | refused |
| 16 queries at once over two literals of 48 MiB, each of which got a 422 | The term was read before its size was compared with anything. | 3,020 | refused |
| `GRAPH ?g {}` over six million graphs, which got a 422 | The entry node reserved for the list, but the shard that made it did not. | 159 | 58 |

No test saw the first four because the longest term in any was one literal of 1.5 MB. Now a term above 32 KiB has a block to itself, which is
read alone, and by a merge only when its turn has come. That cannot help with a term that is a good part of the budget, so a node refuses a staged
file with one above 2% of it, which is about what a write could bring. Streaming long terms would lift that limit, but every function and
writer takes a term whole. The test (`long_terms_are_merged_…` in `tests/load.rs`) peaked at 224 before, and at 78 to 84 in three runs after.

The transport's queues had the same fault: see [its entry](transport.md#what-all-connections-hold-together).

Some checks could not fail, or not in the way that they claimed:

- The scenarios and the tests read a metric that was missing as zero, which meets "no tasks left", "no spill files" and "within the
  budget". None was missing, but a change of name would have gone unseen.
- The test of mangled blocks began from an index block only, so it reached the decoder of terms by chance.
- The test of memory under many clients would have passed if every write had been refused.

## Every line of `plan`, `exec` and `sparql`

A reader who had written none of the three read all of them. Each bug was a failing test before it was fixed.

**One wrong answer.** In `EXISTS { ?x :r ?y { { ?a :q ?x FILTER(BOUND(?b)) } { ?b :q ?y FILTER(BOUND(?a)) } } UNION { … } }`, with `?a`
and `?b` from the row under test, a solution could be lost. A nested pattern that was sure to bind a variable of that row was thought safe to
evaluate apart from it. But one part of the pattern can read the variable before another binds it. Now whatever mentions such a variable
sees the row (746863e). It took two variables, crosswise, and one plan of several; 30,000 random queries had not come upon it.

**Five ways for a small query to take memory that nobody had reserved** (6fac8b1). Peaks are `VmHWM` in MiB of a node with a budget of 128, from
`cargo test --workspace --test hostile_queries`. The longest term is 500 kB.

| query | peak | why it was there | now |
| --- | --- | --- | --- |
| One row with 400 long texts | 277 | A fetch that was too large was halved until one row was left, and one row had no limit. | That row's terms come one by one, each reserved. |
| `GROUP_CONCAT` with a long separator, in 500 groups | 290 | Only what an accumulator *gained* was counted, and it is born with its separator. | Counted from birth. |
| A long `FILTER` over a `UNION` of 500; long `VALUES` before one of 1,500 | 281; 141 | Each branch of a flow has its own copy of operators and listed rows. `GRAPH` bounded its branches, and `UNION` did not. | Both share one bound, which is lower for a long query. |
| One long text in 256 rows for a `SERVICE` | 399 | It was fetched once, and written out for each row. | Reserved as written. |
| Sort keys of 4 MB | within budget | A merge took a piece of each run to be 32 KiB, and held 16 such keys. | Reserved by their size, so this query now gets a 422. |

The earlier lesson was to reserve by what is produced. These add that *a bounded thing times a bounded count* is not small.

**What the fuzzer could not reach.** The bitmap test, the skipping of a merge and the split fetch of text each needed a thousand rows or more,
which its graphs seldom give. Their thresholds are now scrambled with the plans. It also writes equality joins, `EXISTS` in `HAVING` and `ORDER BY`, and
trailing `VALUES`. In 30,000 queries that found no bug of ours, and two places where Jena departs from the specification. Once, with the libraries
left out, we also let it put `MINUS` and subqueries inside `EXISTS`. One answer in 4,000 differed: the reference substitutes a variable that a
subquery does not project, and hexad does not. The specification is known to be unclear there, so that stayed out of the suite, [which was a mistake](exists.md).

Looked at and left: `VarSet` and `ShardSet` are bit sets by hand, but one needs no allocation and the other is a wire format. A task's copy of its expression
is not reserved; it is at most the size of the query. `GRAPH ?g` around more than plain patterns visits every graph, even if `?g` is bound.

## The log and the write path

A reader who had written none of it read every line of `log`, and of `node` the writes, updates, replicas, placement, loads, hubs and recovery. It looked for a way to
lose an acknowledged write, to apply one twice, or to hand out an old snapshot, and found none in the voters, the re-sending or the confirming of snapshots. The bugs were where
two mechanisms meet. Each has a test in `--test replicas` that fails without its fix.

| bug | why it was there | why no test saw it |
| --- | --- | --- |
| **A hub's entries were left where no query looks** (9362079). | The replica that moves them asks its latest snapshot which are still there, and took "latest" to mean no older than its scan. But a damaged replica is rebuilt from any peer, so it can go back in time. It then saw nothing to move, and said that it had finished. | It needs more than 4,096 entries, and a repair from a peer that is behind, between two batches. |
| **`hexad recover` left shards with halves of different writes** (5f1788b). | It replays the surviving log to its end. If that voter was a deposed leader, the end was never committed, and a neighbour's replica held the commits that had taken those numbers. | The tests lose two zones of a healthy cluster. |
| A recovery that was run again went on from a later commit than the first time (971f76f). | It took its own new entry for one of the old history. | No test cut one short. |
| **A lagging replica that had just moved away lost a load's staged files**, and with them one of the load's two copies. | The files were removed once the *assigned* replicas had applied the load. Now they wait for every replica that still follows the log. | A replica has to hear of its move while it is stuck before the load. |

The second had three cures. Dropping every entry that is not known to be committed loses acknowledged writes, since a voter learns of a commit only with the next entry. Rolling all
replicas back and replaying the log needs dictionaries that can be rolled back. So every node now notes the commit at which each term began, and an entry is dropped only if some
survivor knows that a later term has its number. That never drops a committed entry.

At first a node noted only the latest term that it heard of, and saved it in the background. So one that was down for a whole term, or whose store synced first, held commits that
no note spoke of. Now a feed's batch and a peer's checkpoint bring the starts of their terms, which are saved before the commits are applied. Waiting only before a flush looked
cheaper, but a store also syncs by itself, and may apply more between the wait and the flush. In a steady term a batch is one byte longer, and nothing waits.
That still left three ways to mix writes, so the notes have since [moved into the stores](unreadable-files.md#recovery).

| hard to follow, twice or dead | now |
| --- | --- |
| Whether one zone has most of the votes was worked out in three ways, in two crates. | `Placement::ruling_zone`, beside `voters` and `is_one_zone`. |
| The dictionary's look-up had a second mode, with a flag in two messages, that only tests used. | One mode. The tests' way in is in `testing.rs`. |
| A first layout was written out three times, and opening a replica's folder twice. | `Layout::new` and `Folder::open`. |
| The leader's decision was a `Result` in a `Result`, and the timing of elections was in two files. | `Answer`, and `voter/election.rs`. |
| The voter's header said that it never waits for the disk. It reads it for a follower that is far behind. | The header says so. |

## Still so

- A voter that reads the disk for a lagging follower does so on its one task, so a slow read delays its heartbeats.
- `hexad load` does not guard against RDF/XML entities made of entities, as the server does. Such a file can exhaust the loader's memory, but no node's.
- Groups spill between pieces of 256 rows, never within one. The first query above is refused, though it could have been answered.
