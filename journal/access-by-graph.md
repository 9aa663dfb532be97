# Access by graph

## The problem

Any read token read the donors' diagnoses, and any write token replaced any graph. A token must be limited to graphs, given as IRIs or prefixes, so that the others do not exist for it.
A prefix may stand for 100,000 graphs. Indexes hold a graph's id, in their last column, and nothing lists the graphs or finds ids by a prefix of their text.

## From a prefix to ids

Only the third way was built. The figures of the others are arithmetic.

| way | cost |
| --- | --- |
| List the graphs for each query, and send their ids as `FROM NAMED` does | A scan of the store, since a run lists its graphs only while they are few, and 800 KB in every call's header. |
| Keep that list for each token, and follow the log | Every node would have to see every commit's graphs, and a bulk load's record names none. A JWT brings new rules at any time. |
| **Send the rules, and judge the graphs that a scan meets** | One fetch of text for each graph, node and set of rules, and then one look-up for each change of graph in a column. |

The third depends on no snapshot: an id keeps its term, so a verdict never goes stale, a new graph needs no invalidation, and an old snapshot is read with today's rights.
A purge that blanks a graph's name does not change that, as long as the id is never given to another term.
A graph that the query names is judged by its text on the entry node, and so is the default graph. So the main job never reaches the filter.

The rules ride in each pattern that needs them, and not in the attempt's header as `FROM` does. The header has no field names, so a field there would have meant a second form of three messages.
A variant at the end of an enum costs a client without limits no byte.

## Cost

Six nodes and the client on four cores of an overloaded machine, with the profile `quick`. The figures are the nodes' CPU for one query, in ms. The two tokens took turns on one cluster.

| | no limits | limited |
| --- | --- | --- |
| the main job on 3 million triples: 100 queries and 5,000 written triples a second; mean and range of 7 runs of 10 s | 10.56 (9.8 to 11.9) | 10.47 (9.8 to 11.5) |
| short queries of the varied mix, 1,000 a second; likewise | 1.48 (1.24 to 1.65) | 1.46 (1.22 to 1.73) |
| counting a million quads in 100,000 graphs, all under the prefix | 10 | 14 |
| the same, with a quarter under the prefix | 10 | 19 |

The last was 32 ms while each column's allowed graphs were sorted and searched, as those of `FROM` are. A hash set alone made it 19.
The top rate was not measured, and nor was this build against the one before it.

## Tests

11,203 random queries and 3,793 random updates, with random rules, agreed with the reference on a store without the hidden graphs. The simulation of tokens passed 44 seeds.
The checker, with `--faults revoke,short --also tokens`, found no violation in 496 requests with a limited token and 400 with an expired one.
Three faults were put in on purpose, in one build: a named graph that was not judged, a bitmap that was not filtered, and no check of expiry. The tests that aim at each failed.

## What would have leaked

- **The loader's ids.** The first guess was that only `IdsOf` leaks, by saying whether a term exists. It is worse: ids are dense, and a confined load may use any id that has a term.
  A client could load every id into its own graph and read the whole dictionary. No filter mends that. So a token that may not read all graphs gets only small loads, which are sent as text.
- **`explain`.** Estimates count all graphs, the order of joins follows from them, and so do each stage's rows, bytes and messages. Nothing but the logical plan is independent, so only that is shown.
- **Hubs** are in the layout that a loader fetches, and metrics have the size of each replica.
- **`FROM NAMED <hidden>`** with `GRAPH ?g {}` lists a graph that does not exist. Leaving a hidden one out would differ from a store without it.

## Meanings that had to be chosen

- Writing does not imply reading if both lists are given. Implying it would have been less code, but `--read-graph public --write-graph donors/*` plainly asks for a drop box.
  The price is that every guard which looks at the graph must assume the worst of one that it cannot see, or it would silently stop guarding.
- A list that is left out never means all graphs.
- `DROP ALL` is refused by comparing the rules, not the data. A 403 that came only once a read-only graph was filled would surprise a script that had worked.
- An administrator with limits is refused: it could make itself another token.
- A node of format 13 ignores unknown parameters of `/admin/tokens`, and would have made a token without limits in the middle of a rolling upgrade. So limits have a path of their own.

## What remains

- Time, memory and the order of unordered rows still depend on hidden data, since the indexes and ids are shared. Stored ids sort before a query's temporary ones, so that order can show that a term is stored.
- The log checks conflicts by ids. An update of a token with a prefix that reads `GRAPH ?g` therefore conflicts with matching writes to hidden graphs. With whole IRIs it does not.
- A bulk load for a limited reader needs the nodes to number its terms. Large updates that commit as loads would give that.
- Expiry goes by the clock of the node that is asked. The confirmation of a snapshot could carry the leader's time, and the later of the two be used.
