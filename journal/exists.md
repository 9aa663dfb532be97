# Subqueries, `MINUS` and random numbers inside `EXISTS`; the order of `GROUP_CONCAT`

## The problem

`EXISTS` is defined row by row: put the row's values into the pattern, and see whether it has a solution. hexad sends the
distinct keys of all rows through the pattern together. That is the same for operators that treat each row alone, but we
had not carried it through those that look at many rows. A subquery with a `LIMIT` was evaluated once, with nothing
substituted, so `FILTER NOT EXISTS { SELECT ?s { ?s :p ?k } LIMIT 1 }` kept rows that it should have dropped. In a
`DELETE` it removed the wrong triples.

The fuzzer did not write such queries, because we had decided that the specification is unclear there. That was too
wide an excuse. It is unclear only about variables that a subquery does not project, and Jena and Oxigraph agree on those.

## Options

| option | |
| --- | --- |
| Refuse such subqueries | They are valid, and `LIMIT 1` inside `EXISTS` is a common habit. |
| Evaluate the pattern once for each distinct key | At least one stage for each row. Not built. |
| **Partition each operator by the substituted variables** | Chosen. It is the usual way to unnest a correlated subquery (Neumann and Kemper, 2015), and keeps the number of stages fixed. |

The substituted variables become further keys of `GROUP BY` and `DISTINCT`, and `LIMIT` and `OFFSET` count within each
combination of them. An aggregate without `GROUP BY` gets an empty group for each tested row that matches nothing.

## Where the specification gives no usable answer

| case | hexad | others |
| --- | --- | --- |
| a variable that the subquery does not project | is its own, and is not substituted | Jena and Oxigraph agree, except that Jena lets `SELECT *` hide nothing |
| a substituted variable on both sides of `MINUS` | still counts as shared | Jena and Oxigraph agree. By the letter it is a constant, and `MINUS` then removes nothing |
| one that is only on the right of `MINUS` | is substituted, and does not make the sides overlap | Jena does not substitute it; Oxigraph counts it as shared |
| `BIND` or an alias that sets a substituted variable | keeps the solutions in which the two values agree | Jena agrees, except over an empty group; Oxigraph overwrites it |
| `SELECT (MAX(?n) AS ?n)` | the `?n` that is aggregated is the subquery's own | |

## Volatile functions

Sharing one evaluation between equal rows is also wrong if it calls `RAND()`, `UUID()` or `BNODE()`:
`OPTIONAL { BIND(1 AS ?k) FILTER(RAND() < 0.5) }` bound all rows or none. Such a condition or test now gives each row a
tag, and counts the tag among the variables that it reads. Everything above then applies to it unchanged, down to
`EXISTS { SELECT … ORDER BY RAND() LIMIT 1 }`. The tag is a random 50-bit integer rather than a row number, so shards need
not agree on anything. Two equal rows with the same tag share their random numbers, which they could have drawn anyway.

The right side of `OPTIONAL`, as opposed to its condition, is still evaluated once, as the specification says. So
`OPTIONAL { BIND(RAND() AS ?r) }` gives every row the same number.

## `GROUP_CONCAT` over an ordered subquery

The specification leaves the order open, but people rely on it, because in Jena it follows the subquery's `ORDER BY`.

- Sorting each group by the subquery's own keys would stay distributed. But those keys may be projected away by a
  `DISTINCT`, and ties could fall differently in two lists that are meant to be parallel.
- Chosen: the subquery is sorted in one task, which numbers its rows. The number travels through any joins, and each group
  is sorted by it where the group is folded. Both sorts spill. Only a `GROUP_CONCAT` above an `ORDER BY` pays for this.

Neither was timed. `SAMPLE` does not follow the order, and nor does an outer `SELECT` without an `ORDER BY` of its own.

## What the fuzzer found

It now writes subqueries with every modifier, `MINUS`, and `BIND` to an outer variable inside `EXISTS`. From seed 1,000 we ran
8,000 queries each on one node, on three with scrambled plans, and with spilling; and 2,500 on cells from seed 5,000. Not
all have such a pattern. hexad never differed from the reference, nor the reference from spareval outside its excuses.

Jena differed four times in 6,448: three times by `SELECT *`, and once by an alias over an empty group. Both are in the table
above and in `departures.rs`. The reference was changed together with the engine, so for the rows of that table where a
library is excused, their agreement shows only that both do what we meant.

## Shared variables that are not keys

A join's keys must be bound in every row. A variable that comes from a `BIND`, an aggregate, an `OPTIONAL` or a `SERVICE` is not known to be, so
`?s :l ?l MINUS { ?a :o ?b BIND(?b AS ?l) }` compared every pair of rows, and 60,000 by 40,000 ran past a timeout of 4 s. Splitting the rows by what they bind
had mended some shapes, but each new one needed a rule of its own. The join now sorts its build rows by such a variable when it first needs to, and looks up the value.
