# A thinner shell around a query

**Problem.** Of a short query's CPU on six nodes, waking threads and sockets were 22%, confirming the snapshot 18%, HTTP 13%, and parsing and lowering 6%.
On a large cluster the same four voters were probed for every query. [What every query pays](short-queries.md) had shown that the cost follows the number of wakes.

**Method.** Six nodes on four cores, 3 million triples, no writes, `hexad bench --only lookup,compound-star --rate 300`, and `perf stat` over all nodes for 5 s.
At that rate no query shares anything with another, as on a large cluster. The figures include what idle nodes do. The machine was two to five times
oversubscribed by other work, so one build's CPU varied by 40% from run to run. Trust the counts more than the times.

| for one query, three runs each | system calls | of which `futex` | `madvise` | context switches | CPU, ms |
| --- | --- | --- | --- | --- | --- |
| before | 96, 94, 84 | 12.5, 13.4, 10.1 | 9.2, 7.8, 7.9 | 22.6, 25.3, 18.2 | 4.2, 3.0, 3.3 |
| senders write, and one ticker | 87, 80, 81 | 7.8, 7.7, 7.6 | 8.5, 7.4, 6.9 | 19.1, 15.8, 16.8 | 3.9, 3.1, 2.8 |
| and rounds on the query's threads, polling again, and the tripwire | 71, 69, 71 | 6.2, 6.6, 6.7 | 0.3, 0.3, 0.3 | 17.6, 14.5, 16.2 | 2.4, 3.3, 3.0 |

So a quarter of the system calls and context switches have gone. The gain in CPU is within the noise. The three changes of the last row were not
measured apart, but only the tripwire bears on `madvise`. That build also had the first move of `exec` into floors.

## What woke threads

We read tokio's scheduler for the cases in which it wakes a second thread, and then looked for each in our code.

- **A task that wakes itself counts as yielding,** and another thread is woken to steal it. A connection's reader did that for every cancellable call, to start its own timer.
  So does hyper when it hands over a body, and `FuturesUnordered` whenever it has polled all its futures. So every task is now polled again at once, up to three times (`repoll.rs`).
- **Every frame woke its connection's task,** which yielded once (an `epoll_wait`) in the hope of company. Now the sender writes a lone frame itself.
  After two frames within 50 µs the task gathers them as before, for 5 ms. Those two numbers are guesses, and were not tuned.
  We did not build a flush of all connections at the end of each poll: a task that sends and then computes would hold its frames back.
- **Every use of a connection set a timer** on each side, which woke the process 0.5 s or 4 s later. Now a node has one queue of ticks for each period and pool.
- **Every poll of over 0.1 ms called `madvise`** to give deep pages of the stack back. Now it reads one painted page at the depth that a thread may keep.

## Confirming the snapshot

The rule is unchanged: a majority of the voters, each in its latest incarnation, asked after the query arrived.

- A round went from the query's thread to a control thread and back. Queries now have rounds of their own, on a traffic class that runs from the caller's ordinary
  threads to the voter's control threads. The voter answers in the task that reads the socket. The price is one more connection from each node to each voter that it asks.
  At first a query failed if that connection would not open, although the control connection worked. Now a round changes to the control connections after 100 ms.
- **Spreading.** Our first try only rotated the order of asking. A test then showed the six voters getting 1.27, 1.13, 1.13, 1.13, 0.03 and 0.02 messages a snapshot:
  at a start all have answered before one leads, and the lowest numbers were kept. Voters 5 and 6 did not even use their own free answer. Now the choice is rotated too,
  and they get 1.27, 0.74, 0.77, 0.77, 0.57 and 0.56.
- **The leader cannot be spread,** because only it knows the last readable commit. The highest commit that a majority has noted may not be readable yet.
  So above 2,000 probes a second it says that it is busy, and a node that does not vote then joins the rounds of a voter in its zone, for 1 to 2 s.
  Always doing so would add a round trip and a millisecond to every query of a quiet cluster. With 60 simulated nodes that each ask again after about 1 ms, the leader gets 0.47 messages a snapshot, and the others 0.53 to 0.82.
- **A token cost a second round,** one after the other. A query now reads the snapshot of its token's check, but only if its connection has received no byte since
  before that round. Otherwise a client could send a head, have a write acknowledged elsewhere, and then send the body. Not timed: the benchmark has no tokens.

## HTTP

`a_short_query_makes_few_allocations` posts a star of three patterns to a simulated node, through hyper, on a kept connection. The server's part is what the request makes beyond the same query
handed to the node directly. The counts are exact.

| | the server's allocations | with a token |
| --- | --- | --- |
| before | 133 | 170 |
| a `match` in place of the router and its layers; CORS only for requests from pages; three extensions for five | 100 | 136 |
| one shared job and name; no span for a query; a client's quotas kept between requests; headers borrowed; labels in one string; hex without `format!` | 61 | 64 |

The engine made another 177, so the whole is 238, where the aim is 150. The reply leaves in one write.

- **The task for each request stays.** Without it a query that blocks on a stalled disk would take its own timeout with it. It is 4 allocations.
- A client's four quotas were built anew for each request, unless it had another under way. With one benchmark client it always had.
- The router still serves every path that has no data. Both ways call one `guard::admit`.
- Of the 61 that are left, hyper and its extensions make 12, finding the plan's key 9, and binding the plan 12, since it copies each constant twice. The result writer makes 7.

## What remains

- Each message still costs a send, a wait and a receive, so the six of a round are 18 system calls. Fifteen for a whole query needs queries that share rounds.
- A plan's constants could be shared and not copied. A token is still confirmed with the log before its query can be refused, and is found by a search of all tokens.
- Shared rounds have run only in the log's simulation, and nothing here was measured at production's width.
