# Fewer messages for a query

**Problem.** After [direct calls](direct-calls.md) a query of the varied mix still took over 200 messages at 133 shards, and its cost follows the messages. Nobody had counted what they are for.

## Counting

[`scripts/query-messages`](../scripts/query-messages) analyses one query of each template of the mix seeds 1 to 3, and weighs them by their shares. The cluster had 133 nodes in one zone and
10 million triples. Each query entered at another node, so caches were cold, as they nearly are on 399 nodes, where a node takes a query every other second. Repeated counts differ by a few percent.

| messages for a query | varied: before | after | main: before | after |
| --- | --- | --- | --- | --- |
| tasks that read an index | 102.7 | 99.2 | 294.5 | 294.5 |
| tasks that read the hierarchy | 31.6 | 11.1 | 16.1 | 0 |
| tasks that read no index | 6.2 | 4.1 | 46.0 | 1.8 |
| text for sort keys | 23.9 | 6.4 | 7.6 | 7.6 |
| text for filters | 15.6 | 5.4 | 0 | 0 |
| text of the answer | 36.7 | 29.7 | 92.9 | 85.4 |
| statistics, constants, rows between heads | 2.4 | 1.9 | 24.7 | 24.8 |
| **all** | **219** | **158** | **482** | **414** |
| round trips of stages | 3.42 | 3.16 | 5.63 | 5.01 |

Of the 11.1 that still read the hierarchy, 9.5 are the cluster's two first copies, which fell on frequent templates. The main mix ran after those were made.
On two shards the varied mix went from 5.5 messages to 5.3, and from 2.11 round trips of stages to 2.01. There was little to remove.

## Each change's own gain

Messages for a query of the varied mix at 133 shards, unless it says otherwise. Most changes were counted together, and are told apart by their rows of the table.

| change | gain |
| --- | --- |
| [Exact copies of hierarchies](exact-hierarchies.md), which nodes get from one another | 20, and 30 once the cluster has its copies |
| Rows [go to their text](../crates/exec/src/planner/text.rs) for sort keys and for filters inside `EXISTS`, `OPTIONAL` and `UNION`, and sooner for plain filters | 28. One query fell from 20,528 messages to about 3,700. |
| Tasks under a head bring their text too, and all last tasks bring what their node has cached | with the next, 7 |
| A stage that reads no index runs on the entry node, if its rows are there. Tasks under a head return a few rows that they would have kept. | 2, and the text that sorts an answer is at hand to write it |
| A join's smaller side is counted on its way to the join, and not where it is | 44 on the main mix |
| The join order prices calls by nodes, and may test rows on a constant's one shard. Seeks are repeated in place of a wide stage. A head calls a node once for up to four tasks. | 3.5 together |
| The first call [carries its constant's text](../crates/exec/src/dispatch/anchor.rs) | 2 for each query whose first constant is new to its node. That is before the attempt, and so not in the table. |
| Numbering stored terms leaves no state | 1 of 3 for each node that a `VALUES` touches. Not in the table either. |

**The constant needed no second plan.** The obstacle was that the planner must know whether it is a hub. But an id holds its term's bucket and kind, so a term is no hub if no hub is in its bucket.
The plan gets a placeholder in that bucket. Any other constant is fetched ahead as before.

## Wrong guesses

- **"Five times the price of a task changes nothing."** It does once joins have a price too: the planner then scanned whole predicates to save a stage. Three prices for a join:

  | a join costs | messages | rows that stages give |
  | --- | --- | --- |
  | one small stage | 161.6 | 2,578 |
  | the same, and a row that goes through heads is shipped four times | 159.7 | 1,866 |
  | and half a stage on its smaller side's shards (kept) | 157.8 | 1,467 |

  The last costs the main mix 17 messages, since its batch of 200 proteins seeks again in place of scanning two predicates.
- **Direct calls to all 133 nodes** save no message, and 0.2 to 0.35 round trips. One low estimate made every task send to six relays: 1,056 messages for a stage. On a busy machine
  the transport counted 219 messages against 166, which we take to be pings: a call that lasts 25 ms causes one, unless that peer has just had one.
- **A task's cost is not `exec`'s.** Its functions have 6.5% of the samples at 133 shards, and 10% for short queries on six nodes. No function of it has over 0.4%.

## Not built

- **Tours,** in which one message visits four nodes in turn, would take 5 messages for 8. But of a call's 370 µs, the caller spends 87 and the called node 280 (one query of 69 calls, 60 times,
  on a busy machine). A tour saves only the caller's part, so 18% at most. It adds three waits, and a lost message would have no connection to fail it.
- **Hedging a call alone.** A hedge begins after 100 ms of silence, and a short attempt takes 5. Every later call would meet the same node, and the ids of computed terms belong to one replica.
- **Copies of every small predicate.** At 20 million triples most are small, and at 40 billion none is.

## The roofline

A task or a request for text needs one visit to its node. With hashing, a hop that has n rows visits 133 (1 - e^(-n/133)) shards, and no plan of these joins avoids that. The 99 messages of tasks and the 40 for text
are within about a tenth of it. What is left to gain is in bands, and in the 280 µs that a visit costs a process whose caches are cold, where its seeks take about 10.

A look-up by IRI takes 3 round trips at most: the snapshot, one call, and text. One by a literal takes 4, since the literal and its subject are on different shards. A chain takes one for each hop, and two where heads relay it.
On six nodes a short query made about 650 allocations, of which 250 were in `exec` and `plan`, 107 in `server`, 99 in `runtime` and 79 in the store.

## What remains

- A top-k by text has each task fetch the second key of its own best rows: 2,560 messages for one query. Ties could be broken on the entry node.
- A plain hop along a hierarchy does not use the copy.
- Each task still has a job, a share and a state, and reads a header that lists every shard.
- A large stage on a small cluster sends one message for each shard, and not for each node.
