# Checking answers on a live graph without holding it

Figures were measured on a 32-core machine that was shared, and often had a load average near 100.

## The problem

A fast wrong answer must not count. So `hexad bench` has to know the right answer to each query *at the
commit that the answer names*, while 32 clients race to write, on graphs of up to 2 billion triples, and
without slowing the client that does the timing.

## Options for the oracle

| way | cost | verdict |
| --- | --- | --- |
| A second store with a general engine, replaying the writes | holds the graph, and must step through the commits | kept for the tests, at 100,000 triples |
| Adjacency arrays of the whole graph | by arithmetic, 3.2 GB for the forward edges of 2 billion triples, and more for the backward ones | not built |
| **Compute forward edges on demand; stream the backward ones that the sampled queries reach** | 37 CPU seconds and 137 MB for 330 answers at 2 billion triples | chosen |

The last figure is from `cargo test --release -p hexad-bench --test oracle -- --ignored --nocapture`. The same
code checks every answer of a small graph, where "the edges that the queries reach" is simply most of them.

Each class is a few nested loops. They share the generator's functions with the data, so a mistake there
could cancel out. The test against spareval closes that gap, since it sees only the N-Triples and the SPARQL
text. It also asserts that no class is always empty, and that the writes change every class but triangles.

## Making the writes checkable

Arbitrary racing inserts and deletes would need a history for every triple. Three rules leave at most two
moments for any edge: new entities get fresh numbers; nothing is deleted twice; and an edge is deleted only
after its insertion was acknowledged. The record of a transaction is then three ranges of numbers and its
deletes, and the generator can spell the rest again.

The `DELETE/INSERT WHERE` sets the status of the trials that a paper reports on. That reads edges which other
clients delete, so its effect depends on its place in the order, and the oracle checks serializability too.

A write with no reply is sent again with its idempotency key until it has a commit. The trap is a 503 after a
504: "nothing changed" is true of that try alone. So only a refusal with no doubtful try before it is recorded as
one, and while any outcome is unknown the oracle refuses to answer rather than guess.

A store could be exact at the commit that it names and still name an old one. So the client keeps the highest
commit in any reply, and notes it before each request. That costs nothing, and covers every answer, sampled or
not. Before and after a run, about 200 lookups of written entities look for lost writes.

Other stores name no commits. With writes on, their answers are checked after the writes have stopped.

## Keeping the client out of the figures

An "all paths" answer is about 18 MB of JSON, so 10,000 queries/s are about 3 GB/s. Unsampled bodies are counted
and dropped. Sampled ones are kept in pieces, and reduced to a row count and a sum of row hashes after the clock
has stopped, on threads of lower priority. Each connection carries one request at a time.

Against a server that only returns canned bodies of those sizes, at 10,000 queries/s for 10 s with 8 threads,
the client used 13.7 CPU seconds (8.7 of them the kernel's). Compound stars took 0.33 ms at the median and
9.1 ms at p99, beside 18 MB answers that took 6.8 ms. The report gives the client's own lag in starting
requests, which here was 0.12 ms and 4.0 ms.

My wrong guess: the first such run showed waits of 5 s, and I suspected the client's buffers. But the client was
using under two cores; the canned server was evaluating its lookups for real. With that removed, the waits
fell to the figures above.

## Checking later

At 40 billion triples the passes over the generator take 9 minutes of CPU for the main mix, and more for the varied one, whatever the number of queries. A rented cluster would idle for that after each step.
Spreading the passes over its machines would need a round of messages for each hop. So `--save-answers` keeps each sample's dice, commit and digest, and `--check-saved` shares one set of passes among all runs.
Freshness and the audit of writes need no pass, and are still checked at once. A few templates follow millions of edges in nested loops, and took most of the time; `--edges-max` leaves those answers unchecked, and counts them.

## What it found

- **Virtuoso 7.2.5 counts some diseases twice.** Of 600 "disease subtree" answers at 100 million triples, two
  were a few too high. For that constant `?d rdfs:subClassOf* $d` gives 1,740 rows and 1,739 distinct diseases:
  one with two parents comes twice, where SPARQL 1.1 (18.4) wants it once. A hierarchy that was a tree would have
  hidden this. The other ten classes agreed with the oracle in every answer checked, spelling included.
- QLever agreed in all eleven classes, in over 500 answers at 100 million triples, with numbers compared by value.
- Virtuoso never replies to a query that is posted as `application/sparql-query`; hence `--form`.

## Choices that affect comparisons

- Writes are paced by their triples rather than by a Poisson clock. Sizes range from 10 to 5,000, so random gaps
  on top would make the rate of a 20-second step miss its target by several percent.
- A step of `--mode search` fails if the writes fall below 95% of their rate, or a store could buy query speed by
  starving them. It hangs up once over 1% of its queries are late. The graph grows during a search.
- `--failover` is off by default. Without it, a query sent to a dead node is an error, as it is for a real client.
