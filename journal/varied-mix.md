# A mix of queries that nobody has tuned for

Figures were measured on a shared 32-core machine with a load average above 100, so they are CPU times.

## The problem

On the main mix hexad had become 3 times as fast as its baseline. On other queries of the same kind it was 1.0 to 1.3 times,
and on short ones no faster. Eleven fixed queries had rewarded making eleven plans good. We needed traffic that cannot be
learned, with answers that are still checked exactly, at the commit that each names, on graphs that no oracle can hold.

## How to make the queries

| way | verdict |
| --- | --- |
| Write more queries by hand, or a few shapes with the predicates swapped | They can be learned as the eleven were. |
| Use the random queries of the differential tests | They look for wrong answers. Many are cross products or empty, so no top rate exists. |
| **Walk the schema at random, within a budget of estimated work** | Chosen. The grammar was written from the graph's schema, without looking at what the engine does well. |

Three things needed deciding.

- **The budget.** An unbounded walk of three hops can cross the largest hub twice. Each hop has a fixed estimate of its
  fan-out, and a walk outside its class's budget is drawn again. A plain mean will not do: going back along `lg:mentions` from a
  compound that was reached through `lg:mentions` meets hubs in proportion to their size, so the estimate depends on how the walk
  came. The estimates do not depend on the graph's size, so that a seed names the same templates at every size.
- **The shares.** One Zipf distribution over all 100 templates cannot also give 60, 33 and 7% to the classes, so each class has its own.
  With 7 long templates the first would be 39% of the class that takes most of the time, and a seed's top rate would be
  mostly that one template's. With 20 it is 28%. Seeds still differ widely, so only ratios on the same seed mean anything.
- **`LIMIT`.** A check that accepts any valid subset has to keep each answer's rows, where a digest is 16 bytes. So every `LIMIT`
  has a total order. The price is that no query can stop at its first few rows, except an `ASK`.

## How to check them

The main mix has a hand-written loop for each class. A template is instead a small syntax tree, which is both printed as SPARQL
and evaluated by nested loops in the order of its walk. The text has the patterns in another order. That is sound because the
grammar makes only well-designed patterns, for which substitution from left to right agrees with the standard's algebra.
A mistake in that argument, or in the printer, would show against spareval, which sees only the text.

The oracle computes forward edges but must stream the generator for backward ones, and which it needs depends on earlier hops.
We considered working that out from each template beforehand, as the main mix does by hand. That would be a second interpreter,
and it could not use the filters. Instead a query is evaluated with what has been gathered, reports the edges that it missed,
and is tried again after one pass has gathered them for all queries. Checking 2,000 answers at 30 million triples takes about 25 CPU seconds.
At 2 billion, 3,000 answers take 367 in the dev profile (`cargo test -p hexad-bench --test varied -- --ignored two_billion`).

On seeds 1 to 99 at 2 million triples, with writes during every fifth, 04a5ad8 gave 39,428 answers and none was wrong. Virtuoso 7.2.5 ran seeds 1 to 8
without an error, and answered 0 to 5 templates of each wrongly, all with `rdfs:subClassOf+` or `*`. We left those templates in: a grammar
that avoided one store's mistakes would be tuned to it.

## Writes that keep the graph's size

| way | verdict |
| --- | --- |
| Delete what was inserted a moment ago | Both cancel in the memtable, and the files never age. |
| Delete more edges | The size stays, but the fan-outs shrink, so the queries get cheaper as the run goes on. |
| **Delete a whole old entity for each new one** | Chosen. Sizes, fan-outs and proportions all stay. |

Only entities that nothing links to can go: papers, and the compounds and trials that the run itself wrote. The half of the generated
papers that queries name most stays, since otherwise more and more answers would be empty and the last minutes would look better than they are.

## What went wrong

- The first grammar compared `xsd:date` values with `<`. hexad agreed with the oracle and spareval did not, and spareval was within
  its rights: SPARQL 1.1 orders only `xsd:dateTime`. Dates are now compared through `STR`, and never sorted by.
- The two ends of a range were drawn independently, so half of the ranges were empty. They are now the least and the greatest of three draws.
- Most unions had the same hop in both branches, because most pairs of kinds have one route. We saw this and the ranges only by reading
  the printed templates.
